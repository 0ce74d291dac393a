# Retention deleted the last COMPLETE snapshot after an upgrade

The catalog did not know that the snapshots which 0.2.1 took under its mark are PARTIAL. They counted for `--keep-last 1`, which then deleted the
only snapshot with whole transactions. An independent test of the upgrade found it before any release.

The catalog now knows those snapshots as PARTIAL, and retention keeps the last COMPLETE ones beside them.

# One unreadable shard table stopped snapshots

**Found by** an independent model that tested backups. With EIO under one table, every scrub aborted, snapshots failed, and new recovery points were
unreadable but shown as intact.

**Cause.** Only the check of pieces counted EIO as damage.

**Fix.** The repository layer classifies EIO once, for all objects. It is damage if it repeats after 200 ms while the cluster's own small object can
be read. The second condition keeps the failure of a whole mount from failing snapshots. Damage that staging meets now also starts a scrub.

**Tests.** repository `TestOneUnreadableObjectIsDamageAndAnUnreadableRepositoryIsNot`.

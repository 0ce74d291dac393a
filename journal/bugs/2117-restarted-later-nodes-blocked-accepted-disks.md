# Restarted later nodes kept accepted disks waiting

**Found by** an independent model that tested copies and rollbacks.

**Symptom.** Under a supervisor, the excluded nodes restarted each second, and the accepted disks never served.

**Cause.** The exclusion was not stored, and each new call counted as a running node.

**Fix.** The refusal has its own code. The later node stores it as a divergence, so that each later start fails before it calls a peer.

**Tests.** identity `TestExcludedLaterNodeDoesNotStartAgain`.

**Cost.** Such a server rejoins only on an empty data directory.

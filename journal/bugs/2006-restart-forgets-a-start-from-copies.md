# A restart forgot what a start from copies had decided

**Found by** an independent model that tested identities.

**Symptom.** After a rollback or a fork from copies of different instants, the next power loss quarantined a majority of intact disks. A restart before the catch-up ended the same way.

**Cause.** The log had recorded its gap before a part of it was abandoned, and a later start ignored the stored abandonment. The entries that later copies held were known only in memory, and were given up after 15 s of silence.

**Fix.** Abandoned sequences count in every later run, which also repairs directories of 0.3.0. The required entries, and the evidence that the disk is a declared copy, are stored with the claims before the node takes part. Only another `node accept-disk` gives up the entries of a silent copy.

**Tests.** rollback `TestAbandonedSequencesStayAcceptedInLaterRuns`; membership `TestAcceptedCopiesKeepTheirDecisionsAcrossRestarts`.

**Cost.** A shard whose latest copy goes down before the others have caught up has no leader until it returns or the operator acts.

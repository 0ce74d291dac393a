# The chain of hashes ended at a FAILED snapshot

**Found by** an independent model that tested the attempted fixes of bugs 985 and 986.

**Symptom.** The scrub still called intact snapshots damaged if a later unsigned one had once failed a scrub of 0.1.

**Cause.** The attempt read no manifest of a FAILED snapshot.

**Open.** The attempt was undone, so this is a case of bug 985, which has the test.

# A failed sync of a checkpoint's directory ended the node

**Found by** an independent model that injected errors into system calls.

**Symptom.** The node panicked, with exit status 2. Nothing was lost.

**Cause.** Pebble panics if it cannot sync the directory of a marker file, also in a checkpoint, on which no state depends.

**Fix.** `pebbleutil.CreateCheckpoint` returns that error, and the checkpoint is deleted.

**Test.** `TestFailedDirectorySyncFailsOnlyTheCheckpoint`.

**Cost.** None.

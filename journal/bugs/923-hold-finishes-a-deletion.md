# `repository hold` succeeded and deleted its snapshot

**Found by** an independent model that tested the operator's tools.

**Symptom.** `repository delete` was interrupted, or a cluster died during `snapshot delete`, between the statement and the deletion record.
The snapshot was still listed. `repository hold` of it exited with 0, and the snapshot was then gone.

**Cause.** The hold looked for a deletion record, and only then finished the previous statement, which wrote that record.
For the same reason, a repeated `repository delete` added a second deletion to the history.

**Fix.** Both finish the newest statement before they read anything. The hold is refused, because the deletion was already decided.

**Cost.** A few more requests for each command. A refused command can store the records of the newest statement.

**Test.** repository `TestRetiredClusterFinishesAnInterruptedDeletionFirst`.

# An earlier start from copies hid a joint rollback

**Found by** an independent model that tested the fix of bug 295. All nodes restarted after a `chown`. One then stopped or was paused, and the other two took writes and returned to old volumes. 10 of 10 keys had old values.

**Cause.** The intact node still answered as restored, because of the marker file, or because its process had started from a copy. The others concluded that the whole cluster started from copies.

**Fix.** A copy alone no longer counts as restored. A restored node stores the start number of each caller's record, and is an intact witness of a caller whose record is later; see [the rules](../disk-and-cluster-identity.md).

The first fix removed the marker, and ended the restored state once the caller's log sequence had advanced. That missed a witness that had received nothing, and reopened bug 295.

**Cost.** One more call to a restored witness, and one small write there for each caller.

**Test.** membership `TestRestoredWitnessExposesASecondRollback`; rollback `TestRestoredNodeAttestsOnlyTheFirstRollbackOfAPeer`.

# An earlier start from copies hid a joint rollback

**Found by** an independent model that tested the fix of bug 295. All nodes restarted after a `chown`. One then stopped or was paused, and the other two took writes and returned to old volumes. 10 of 10 keys had old values.

**Cause.** The intact node still answered as restored, because of the marker file, or because its process had started from a copy. The others concluded that the whole cluster started from copies.

**Fix.** The marker is removed. A restored process is an intact witness of each node whose log sequence it has seen advance since its own check, and of all nodes once they have been up for 30 s. An earlier expiry of the marker was rejected, because a node can stop before any expiry.

**Cost.** Bug 295 is open again. A restored process that has had no message from the rolled-back nodes since its check still answers them as restored.

**Test.** rollback `TestCopyIsAnIntactWitnessOfAPeerThatRanWithIt`, `TestRestoredStateExpiresOnceAllNodesWereUp`.

# 2260: An `EXEC` that had lost its watch waited for it, and then ran unchecked

**Found by** an independent model that tested client libraries. With valkey-glide and shard moves, 174 of 71,337 transactions saw a counter go back. Release 0.3.0 had none.

**Symptom.** The library followed `MOVED`, and sent `MULTI` without its `WATCH` to the new leader, which waited for that watch. The library timed out after 250 ms. Its next transaction on the
former leader got `CROSSSLOT` and ended the leaked watch. That end was forwarded, and the waiting `EXEC` overwrote a deposit.

**Cause.** The wait assumed that the end of a watch proves that the `EXEC` is another client's. That holds only if a client that loses a watch also stops using its connection, and after a
redirect it does not. The model had no timeout, and no request after the transaction. With both, it finds the bug.

**Fix.** An `EXEC` that meets a watch of a former leader on arrival is refused, whatever happens to that watch later. The model showed that this is not enough if the `EXEC` is delayed in the
network, so an `EXEC` in an unwatched slot (bug 2321) no longer ends a watch on a former leader.

**Limit.** An `UNWATCH` that is logged before the delayed `EXEC` arrives still admits it. The leader then sees the same requests as from a client that gave up its watch and another one that
sends a plain `MULTI`. Ignoring that `UNWATCH` would refuse the user's plain `MULTI`s for 20 minutes after most shard moves. `TestKnownIssueDelayedExecOverwritesAfterUnwatch` shows it.

**Cost.** Just after a change of leader, a plain `MULTI` beside a watch gets `TRYAGAIN` where it would have waited. A watch that a library has leaked on a former leader lasts for its 20 minutes.

**Tests.** `TestLaterRequestOnFormerLeaderDoesNotAdmitExecThatLostItsWatch`, and the rows with `timeout` in `models/watch/resent_exec.py`.

# 2321: A finished watch refused the plain `MULTI`s of its slot for 20 minutes

**Found by** an independent model that tested the fix of bug 2260, which caused it.

**Symptom.** A client watched two slots of one shard, the leader changed, and its `EXEC` in the second slot got null. The user's plain `MULTI`s in the first slot then got `TRYAGAIN`, even after `UNWATCH` and `QUIT`.

**Cause.** The former leader took each `EXEC` outside the slot of a watch for the client's next transaction. It kept that watch, and the connection forgot it.

**Fix.** An `EXEC` ends all watches of a shard and term if one of them is in its slot. A former leader accepts no `WATCH`, so those are of one transaction.

**Rejected.** Keeping every such watch for a later `UNWATCH`. The model shows that this brings back the lost update of bug 2260 for a client with a single `WATCH`, and many clients send no `UNWATCH` after `EXEC`.

**Cost.** A client with watches in two slots loses the protection of bug 2260 if its resend in one slot is delayed beyond its next `EXEC` in the other. The former leader gets the same requests in both cases.
The model has this as a limit. Transactions that watch another slot than that of their `MULTI` were already outside the promise.

**Limit.** A client that watches one slot and writes only another still leaves its watch for 20 minutes after a change of leader, because it looks like the client of bug 2260.
`TestKnownIssueExecInAnUnwatchedSlotLeavesItsWatchOnAFormerLeader` shows it.

**Tests.** `TestExecOnFormerLeaderEndsTheWatchesOfAllSlotsOfItsTransaction`, and the rows with `timeout` in `models/watch/resent_exec.py`.

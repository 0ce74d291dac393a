# 2472: A resent watched `EXEC` ran twice after `shard recover` from a cut

**Found by** an independent model that tested the clients and connectors.

**Symptom.** `WATCH`, `INCRBY` and `EXEC` gave 101. After a cut and a recovery from it, the same `MULTI` without its `WATCH` gave 102 instead of `UNKNOWN`.

**Cause.** A cut has the effect of the `EXEC` and the list of the digest buckets with their users, but not the digests. The loaded shard took a missing digest as proof that there had been none.

**Fix.** The load marks those buckets as lost, in the replicated record. A lost bucket matches every unwatched `EXEC` of its users until it is retired. A later restore passes that on as unlisted slots.
Marking the shard as unread for all users would also have refused those that never send `WATCH`.

**Cost.** For 20 minutes, those users get `UNKNOWN` for a `MULTI` without a watch in that shard. The record has a new flag, and exists only from cluster version 5 on.

A restore into a new cluster drops all watches. A resend that goes to another cluster stays a documented exception.

**Tests.** `TestShardThatIsRecoveredFromACutDoesNotRepeatAWatchedExec`, `TestDigestsThatACutLacksRefuseOnlyTheirUserUntilTheirBucketIsRetired`.

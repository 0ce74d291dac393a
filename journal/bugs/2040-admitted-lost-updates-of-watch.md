# Bug 2040: the four admitted lost updates of WATCH

**Found by** an independent model that tested clients, from the limits that release 0.3.0 listed.

**Symptom.** A resend overwrote an acknowledged write if its `MULTI` named no watched key, if it came after a minute, if a proxy had dropped the reply, or before `upgrade finalize`.

**Cause.** The check went by key, kept a lost watch for a minute, took a TCP acknowledgement for delivery, and needs the user in the watch's record. The examples had lost their own protection.

**Fix.** [The rules](../exec-without-its-watch.md) go by slot, last 20 minutes, and accept no proof of delivery. The redis-py and ioredis examples bind `MULTI` to the connection of its `WATCH` again.

**Open.** A cluster from release 0.2 stores no user before `upgrade finalize`, because its nodes must be able to roll back. A resend after 20 minutes runs too. Only the examples prevent these.

**Test.** kv `TestExecWithoutItsWatchOverwritesNothing`, `TestWatchRefusesUntilTheEndOfItsRetention`; clients `TestIORedisResendsOnlyTransfers`, `TestRedisPySendsNoMultiAfterASilentReconnection`,
and the expected failure `TestKnownIssueResentExecOverwritesBeforeUpgradeFinalize`.

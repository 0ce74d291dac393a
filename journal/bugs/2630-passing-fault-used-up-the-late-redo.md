# 2630: A passing fault used up the only late redo

**Found by** the first version of the test of [bug 2464](2464-dead-link-defeats-a-redo.md), and by reading the redo for the same mistake.

**Symptom.** After a start from unaligned volume snapshots, a link from the coordinator died during the redo, or a shard was down for 30 s. All shards then refused
clients until the operator restored or accepted the partial transactions, also after the fault had ended.

**Cause.** A call over a dead link waited for the redo's whole timeout, and a waiting call made nobody probe its link. That timeout also ran while no redo was possible.

**Fix.** `system.CallWithLinkCheck` has the link probed once a call has waited for 1 s. It fails the call when the link is found dead or a node on its route is marked as down, and the next run
uses a relay. It never repeats a call itself, because a lost response can hold findings that only a new run derives again. The 30 s start again in each coordinator term, and whenever a shard has no leader.
The shards would refuse clients during that time anyway, because the round after the redo needs the same leaders.

The operator's acceptance ends a late redo that is older than 30 s, as the timeout did. `shard recover` used to drop a late redo without making its shards wait for the round, so they
could serve half a transaction. That window would have grown with the redo's, so they now wait.

**Rejected.** A second redo after a timeout. It has another epoch, so it could no longer overwrite keys on the shards that have not served.

**Cost.** The caller pings each node whose answer takes over 1 s, at most twice a second. A restore while a late redo waits for a lost shard counts every shard of its salvage copy as stale.

**Still open.** A redo that fails for 30 s for another reason, such as a second dead link behind the relay, is given up as before. `TestKnownIssueLateRedoIsAbandonedAfterThirtySecondsOfFailures` shows it.

**Tests.** membership `TestLateRedoSurvivesALinkThatDiesDuringACall`, `TestLateRedoOutlastsAnOutageOfAShard`, `TestOperatorEndsALateRedoOnlyAfterItsTimeout`,
`TestRecoveryKeepsTheShardsOfALateRedoClosedUntilItsRound`.

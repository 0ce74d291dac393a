# 2631: `shard recover` needed a direct link to every survivor

**Found by** an independent model that tested the wait of restarted shards.

**Symptom.** With one dead link between survivors, the command failed with "is running, but does not list its replicas". Without a coordinator, it could also plan a running node as lost.

**Cause.** The inventory and the request to re-form the system group had no relay. The indirect probe chose two random intermediaries, which can all be lost nodes that nobody has marked as down.

**Fix.** Both calls go around a dead link, and the inventory first waits up to 6 s until that link is known. A silent node is also probed through a node that has answered.

**Cost.** A lost node that drops packets can take 0.5 s longer to count as absent. A relay of an earlier release lacks the two methods, and the command then fails as before.

**Still open.** No admin request is forwarded around a dead link. If the only `--admin` address is that of the node behind it, the command fails. A second address is enough.

**Tests.** membership `TestRecoveryGoesAroundADeadLink`, and the expected failure `TestKnownIssueOnlyAdminAddressIsBehindADeadLink`.

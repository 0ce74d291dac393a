# 2250: A command acted on the only cluster that answered

**Found by** a review of the admitted limits.

**Symptom.** With a drill's nodes down and one production address left in `--admin`, `restore --replace` rolled production back.

**Cause.** The client compared only the addresses that answered within half a second. A silent one was taken for a dead node, without evidence.

**Fix.** The cluster that answers has that evidence. `GET /v1/admin-addresses`, which needs no coordinator, lists the addresses of its members and of the last 256 nodes that
have left. If a silent address is not among them, by name or by IP address, and stays silent for 3 s, a command that changes anything is refused. So is `status --check`.

**Rejected.** Refusing whenever an address is silent blocks every incident. A majority of the addresses is absent exactly when `shard recover` is needed. Members alone do not
suffice, because the lost nodes have left by the runbook's next command. Commands that only read keep working, with a warning, so that `status` can show the id.

**A regression of the first version.** It refused `shard recover` and `restore` beside dead nodes whenever the operator reached the nodes at other addresses than the advertised ones. Two earlier bug scripts showed that.
If the answering node's own address is unknown, an unknown silent one proves nothing, so the command only warns (`TestSilentAddressIsAcceptedIfTheClusterIsReachedThroughTunnels`).

**Cost.** One more request while an address is silent. Without `--cluster`, a change is refused if a dead node is listed under a tunnel's address beside direct ones, under its address
from before a move, or if it left under 0.3.0. The message names the flag. The topology has one more document, which earlier releases pass on unread.

**Tests.** admin `TestSilentAddressMustBeKnownToTheClusterThatAnswers`; security `TestCommandsRefuseAClusterThatDoesNotKnowADeadAddress` and `TestCommandsAcceptTheAddressesOfDeadAndRemovedNodes`.

**Still open.** If the silent address was also one of the answering cluster's, it looks exactly like that cluster's dead node: admin `TestKnownIssueCommandUsesTheOnlyClusterThatAnswers`.

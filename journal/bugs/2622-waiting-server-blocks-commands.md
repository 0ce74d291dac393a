# 2622: The address of a server that waited to join made commands fail

**Found by** a review of the fix of bug 2250.

**Symptom.** Two of three nodes were lost, and a replacement could not join without a coordinator. `shard recover` with its address in `--admin` was refused without `--cluster`.

**Cause.** An empty server names no cluster, so it counted as a silent address that the answering cluster did not know.

**Fix.** Its refusal has the header `Stillpoint-Joining-Cluster`, with its `--cluster` or the cluster on which its `--join` addresses agree. The client accepts the address if that is the answering cluster.
The server would become a member on the same evidence, and the command would then run too.

**Rejected.** Accepting every empty server. The servers of a drill whose `init` has failed are empty, and one stale address beside them would let `restore --replace` roll production back.
For the same reason a server is still refused if it has no `--cluster` and none of its `--join` addresses has answered for a cluster.

**Tests.** admin `TestEmptyServerIsAcceptedOnlyIfItWaitsForTheClusterThatAnswers`; membership `TestRecoveryAcceptsTheAddressOfAServerThatWaitsToJoin`.

# Lost nodes that were only cut off kept serving after a recovery

**Symptom.** Nodes with the system group's majority could reach neither the survivor nor the repository. After `shard recover`, both sides acknowledged writes.

**Cause.** Such a majority renews its own leases, and cannot read the fence.

**Fix.** The system group is re-formed only if each lost node refuses connections at all three of its addresses, or the operator names it in `--stopped-nodes`.
Requiring the name of every node was rejected, because `shard recover --yes` after killed processes would stop working. A firewall that rejects connections therefore still looks like a stopped process.

**Test.** `TestSystemGroupIsReformedOnlyOnceItsSilentNodesAreNamed`.

**A false list stays accepted while those nodes write to the repository.** In one test that lost 105 of 364 transfers. Stopping the nodes first would have lost the same
ones, because the survivor never had them. The fence stops such nodes, and a refusal would leave an operator who cannot reach them without any recovery.

# Lost nodes that were only cut off kept serving after a recovery

**Symptom.** Nodes with the system group's majority could reach neither the survivor nor the repository. After `shard recover`, both sides acknowledged writes.

**Cause.** Such a majority renews its own leases, and cannot read the fence.

**Fix.** The system group is re-formed only if each lost node refuses connections at all three of its addresses, or the operator names it in `--stopped-nodes`.
Requiring the name of every node was rejected, because `shard recover --yes` after killed processes would stop working. A firewall that rejects connections therefore still looks like a stopped process.

**Test.** `TestSystemGroupIsReformedOnlyOnceItsSilentNodesAreNamed`.

# 2461: `SCAN` of all nodes omitted the keys of a node that was replaced meanwhile

**Found by** an independent model that tested the clients and connectors.

**Symptom.** A client scanned the other nodes, and then the address of a node that had been drained, removed or excluded by `shard recover`, and started on an empty disk. It got no error,
and lacked 17 to 67% of the keys (7 of 7 runs). 0.3.0 has it too.

**Cause.** An empty server returns the keys of all shards for 11 minutes only if it finds a former node at its address, and it looked only among the members.

**Fix.** It also looks among the admin addresses of the nodes that have left, which the topology already keeps.

**Rejected.** Covering all shards on every new node would return each key twice after any growth of the cluster.

**Cost.** Such a server repeats all keys in `SCAN` for 11 minutes, even if its former node left long ago. A replacement that keeps the client address and changes the admin address is not recognized.

**Test.** commands `TestScanOfTheReplacementOfARemovedNodeReturnsAllKeys`.

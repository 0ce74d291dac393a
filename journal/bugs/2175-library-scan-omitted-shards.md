# A library's SCAN omitted whole shards

**Found by** an independent model that tested clients.

**Symptom.** redis-py loaded the slot map from a node without a replica of a shard, while that shard had no leader. After the shard recovered,
`scan_iter` returned 205 to 279 of 300 keys without an error.

**Cause.** The map listed a surviving replica, which did not know of that and omitted the shard once another replica led it. That leader was not in the map.
A node that listed itself also covered the shard only if the former leader was down, and only from the first such reply.

**Fix.** A node's `SCAN` covers every shard that had no leader in a map that it returned. It lists itself for one of them if it is not in the map otherwise.
Letting the replicas cover a shard that the topology shows without a leader was rejected: a replica that is down or frozen does not see that topology.

**Test.** frontend `TestNodeCoversTheLeaderlessShardsOfItsSlotMap`.

**Cost.** That node's `SCAN` repeats the keys of those shards for 11 minutes.

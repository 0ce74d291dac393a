# The zone check counted a dead node

**Found by** an independent model that tested operations. `node remove` put the majority of 12 of 12 shards into one zone.

**Cause.** The check counted nodes that the planner does not use.

**Fix.** It asks for each shard whether a node that can store now keeps it independent of one zone.

**Cost.** A removal needs `--force` while the zone's other node is briefly down.

**Test.** membership `TestZoneCheckDoesNotCountADeadNode`.

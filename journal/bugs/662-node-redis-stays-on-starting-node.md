# The node-redis example stayed on a starting node

**Found by** an independent model that tested clients, and by the check of a lead about the Go clients.

**Symptom.** A leader was killed, and its start was slow. An idle client got `LOADING` from it for the whole start, although the shard had a new leader.

**Cause.** node-redis reloads its slot map when a connection breaks, and it had no connection to that node yet.

**Fix.** The example replaces the client after the `LOADING` of a starting node. That of a restore concerns every node, and replaces nothing.
The examples of the other five libraries left such a node within 2 s, with or without an earlier connection, in three runs each.

**Cost.** The client's other commands in flight fail when it is replaced, as after a timeout.

**Tests.** clients `TestIdleNodeRedisLeavesANodeThatStaysInItsStart`, and the fault `loading` of each library's scenario.

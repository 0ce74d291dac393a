# A clone that had borrowed an address reached the original

**Found by** an independent model that tested the second fix of bug 324. A clone started while production was stopped, with one server at a seed's address.

- Production's nodes found no coordinator for 10 s, fetched the topology from that seed, and returned the clone's values.
- The seed returned to its address. The clone's other nodes still called it, and made it quarantine its intact disk.
- A node of production whose `--join` changed with a reboot was relocating, followed the clone at one of those addresses, and was quarantined.

**Cause.** Only the clone checked its callers, and a fetch from a seed was not checked at all.

**Fix.** The handshake says whether the caller may be a copy, and the callee then checks it too. Before a node reveals its address to a server or fetches its topology, it asks for that server's fork.
It follows a fork that it has missed only by [one rule](../disk-and-cluster-identity.md#which-fork-may-a-node-follow), whether it is relocating or not. The first fix had a rule only for nodes that had changed nothing.

**Cost.** One call for each address that a node without a coordinator contacts. A node that has missed a fork needs the `--join` list of the others, or a new address in its own.
A disk from before the fork is refused instead of quarantined, unless it starts at its node's present address.

**Test.** membership `TestRebootedNodeWithAnEditedListIgnoresACloneAtItsSeedAddress`, `TestNodeIgnoresACloneInWhichItsOwnCloneHasRun`, `TestDiskFromBeforeAMoveIsQuarantined`, `TestNodeWithAnEditedListIgnoresACloneAtItsSeedAddress`, `TestNodeWithoutACoordinatorIgnoresACloneAtItsSeedAddress`, `TestCloneDoesNotQuarantineANodeThatReturnsToItsAddress`.

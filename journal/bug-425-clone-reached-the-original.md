# A clone that had borrowed an address reached the original

**Found by** an independent model that tested the second fix of bug 324. A clone started while production was stopped, with one server at a seed's address.

- Production's nodes found no coordinator for 10 s, fetched the topology from that seed, and returned the clone's values.
- The seed returned to its address. The clone's other nodes still called it, and made it quarantine its intact disk.

**Cause.** Only the clone checked its callers, and a fetch from a seed was not checked at all.

**Fix.** The handshake also says whether the caller may be a copy, and the callee then checks it too. A node at its former address, with its former seeds or directory, ignores a seed's topology that has been relocated without it.

**Cost.** One byte in the handshake.

**Open.** A node of production whose `--join` changes with a reboot is relocating, and so follows a clone at one of those addresses. It is then quarantined. No fix was tried.

**Test.** membership `TestKnownIssueRebootedNodeWithAnEditedListFollowsACloneAtItsSeedAddress`, `TestNodeWithAnEditedListIgnoresACloneAtItsSeedAddress`, `TestNodeWithoutACoordinatorIgnoresACloneAtItsSeedAddress`, `TestCloneDoesNotQuarantineANodeThatReturnsToItsAddress`.

# Production followed a copy at the host name of a retired seed

**Found by** an independent model that tested the fix of bug 508, which caused it. A seed was removed, stayed in `--join`, and its machine ran a copy. After a power loss, nodes of production followed the copy, and exited as diverged or removed.

**Cause.** Every host name that the topology lacked counted as a new seed, because a name can stand for a member that has moved.

**Fix.** A name of the former list counts only if the topology lacks all seeds, as after a move of the whole cluster. Comparing its IP addresses with those of the last run was rejected: the copy can have the name at another address.

**Cost.** After a move of only some seeds, a late node needs a list that resolves like that of the others, or a new address in it.

**Test.** cluster `TestOnlySeedsThatCannotBeRetiredMembersAreNew`.

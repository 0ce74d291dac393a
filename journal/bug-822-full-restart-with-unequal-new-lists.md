# A full restart with unequal, edited `--join` lists can leave nodes out

**Found by** a model that ran 302 random full restarts with mixed releases, moves, simulated reboots, copied files and obsolete seeds. In 7, one node or all did not serve after 30 s. Release 0.2.0 passes those 7.
All had reboots or copied files, and lists that differed between the nodes. No restart with one list for all nodes failed, and such a list repaired all 7 with their data. A dead address that is new in only some lists has the same effect.

**Cause.** A node with a new list on a possibly cloned volume is relocating. Nodes that are not relocating ignore it, unless they have its list or name it anew. It calls only its own seeds, which may all be relocating too.
Two relocating nodes also ignored each other if each list had a new, unknown address that the other lacked, even if both lists named all members.

**Fix.** Two such nodes exchange addresses if each names the other, both have their listed addresses, and neither has found a moved node or a running original. A stale seed leads only from an original to its copy, so it cannot explain both directions.
Of 400 further restarts with edited lists, 10 left a node out, and in 7 of those no node served. Now 5 or 6 do, depending on timing, and in 2 no node serves. The rule needs cluster version 3, and the advertised spelling of the addresses.

**Cost.** None for a copy whose list has only its own servers. A copy that names a running server of the original counts as a moved node, and now also does so in this case, in which the two unknown seeds had kept it out.

**Open.** Each of the 6 has a node to which the lists of the others do not lead. To that node, their disks, flags and messages equal those of clones at the addresses of stopped nodes, whose lists have only their own servers.
A dead address equals a clone that has not started yet. Accepting those clones lost writes in bugs 425 and 427, so the node waits. The log advises equal lists.
Accepting a callee once all members answer at their listed addresses was rejected: that also holds in `TestMajorityOfClonesAtFormerAddressesStaysApartFromProduction`.

**Test.** cluster `TestRelocatingNodesThatNameEachOtherIgnoreTheirUnknownSeeds`, `TestKnownIssueUnchangedNodeIgnoresARebootedSeedWithAnotherList`.

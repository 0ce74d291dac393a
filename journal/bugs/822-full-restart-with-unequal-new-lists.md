# A full restart with unequal, edited `--join` lists can leave nodes out

**Found by** a model that ran 302 random full restarts with mixed releases, moves, simulated reboots, copied files and obsolete seeds. In 7, one node or all did not serve after 30 s. Release 0.2.0 passes those 7.
All had reboots or copied files, and lists that differed between the nodes. No restart with one list for all nodes failed, and such a list repaired all 7 with their data. A dead address that is new in only some lists has the same effect.

**Cause.** A node with a new list on a possibly cloned volume is relocating. Nodes that are not relocating ignore it, unless they have its list or name it anew. It calls only its own seeds, which may all be relocating too.
Two relocating nodes also ignored each other if each list had a new, unknown address that the other lacked, even if both lists named all members.

**Failed attempt.** Commit 0ffe66f let two such nodes exchange addresses if each named the other, both had their listed addresses, and neither had found a moved node or a running original.
Of 400 further restarts with edited lists, 10 left a node out, and in 7 of those no node served. With that commit 5 did, and in 2 no node served. One list for all repaired those 5.
It was reverted, because it traded safety for availability. It also admitted a relocating clone at a former address that names a relocating node of production, and is named by it.

**Open.** The disks, flags and messages of the ignored nodes equal those of clones at the addresses of stopped nodes. A dead address equals a clone that has not started yet.
So each rule that connects more of these nodes also admits a clone. That lost writes in bugs 425 and 427, so the nodes wait. The log advises equal lists.
Accepting a callee once all members answer at their listed addresses was rejected: that also holds in `TestMajorityOfClonesAtFormerAddressesStaysApartFromProduction`.

**Test.** cluster `TestKnownIssueUnchangedNodeIgnoresARebootedSeedWithAnotherList` shows the cause.

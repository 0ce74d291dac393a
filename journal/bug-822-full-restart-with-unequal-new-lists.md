# A full restart with unequal, edited `--join` lists can leave nodes out

**Found by** a model that ran 302 random full restarts with mixed releases, moves, simulated reboots, copied files and obsolete seeds. In 7, one node or all did not serve after 30 s. Release 0.2.0 passes those 7.
All had reboots or copied files, and lists that differed between the nodes. No restart with one list for all nodes failed, and such a list repaired all 7 with their data. A dead address that is new in only some lists has the same effect.

**Cause.** A node with a new list on a possibly cloned volume is relocating. Nodes that are not relocating ignore it, unless they have its list or name it anew. It calls only its own seeds, which may all be relocating too.

**Open.** Its disk, flags and messages equal those of a clone at the address of a stopped node. Accepting that clone lost writes in bugs 425 and 427, so the nodes wait. The log advises equal lists.

**Test.** cluster `TestKnownIssueUnchangedNodeIgnoresARebootedSeedWithAnotherList` shows the cause.

# A cluster with different `--join` lists never restarted after an edit

**Found by** an independent model that tested the fix of bug 509, which caused it. Each node listed the others, the lists were edited, and the site lost power. All nodes ignored each other.

**Cause.** Two relocating nodes exchanged addresses only if the callee named no server that the caller did not, which is meant to exclude a copy that has not forked yet.

**Fix.** Only a seed that is new to the callee counts, because a copy must name its own servers. Lists that differ only in leaving out their own servers count as equal,
unless the callee is its own only seed. The first version missed a caller that adds itself to the common list, as a further independent model found.

**Cost.** A relocating node can merge with a relocating copy whose seeds all have former addresses.

**Test.** membership `TestClusterWithDifferentListsRestartsAfterAnEdit`; cluster `TestSeedsOfACalleeAreComparedWithoutItsOwnAddress`.

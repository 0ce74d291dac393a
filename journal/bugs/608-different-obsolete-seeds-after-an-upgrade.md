# Copied disks of release 0.2.0 with different obsolete seeds ignore each other

**Found by** an independent model that tested the fix of bug 606. A full-stop upgrade used copied directories, mostly at new addresses, and each `--join` list had another dead address. No node served. The fix of bug 509 caused it.

**Cause.** Release 0.2.0 stores no list, so each dead address counted as a new seed, like a server of a copy. A seed at its former address therefore relocated, and all nodes with another list ignored it.

**Fix.** Two nodes that both start on copied files of 0.2.0 exchange addresses whatever their lists are, until one has found its peers. A node on its own files, or with a stored list, still ignores such a seed.
The first version applied only if both were relocating, and left the outage in which only the seeds have an obsolete address. Probing the unknown seeds was rejected: a copy stays unforked mainly while some of its servers are silent.

In 456 random full restarts with the real binary of 0.2.0, with mixed releases, moves and edited lists, 7 had failed. 6 of those now pass. In the other, nodes with a stored list were given new dead addresses, as a copy's servers are.

**Cost.** Two sets of copied files of 0.2.0 can merge if both are starting, and a list of one names a server of the other. That was already so for a seed that the topology lacks.
Copies of a partly upgraded cluster still need equal lists if all their seeds are disks of 0.2.0 with an obsolete address.

**Test.** cluster `TestOnlyCopiesOfRelease02IgnoreEachOthersUnknownSeeds`.

# 2076: A copy of a data directory was 11 times larger

**Found by.** an independent model that copied nodes as the manual says.

**Cause.** Each checkpoint has a hard link to every sstable, and the manual did not say that a copy must keep them.

**Fix.** It does. Such a copy was always correct.

**Test.** manual `TestCopiedNodeWaitsAndDivergedNodeIsDumped` copies a node with the manual's command, and counts the links.

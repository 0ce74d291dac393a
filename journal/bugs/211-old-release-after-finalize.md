# Release 0.2.0 started after `upgrade finalize` and a crash

**Found by** an independent model that tested operations. It changed all data directories, and acknowledged writes.

**Cause.** The cluster version reached the cached topology up to 90 s late.

**Fix.** A node saves a higher version before it uses it or passes it on. Finalize needs every node up, and waits until each has it.

**Cost.** Finalize refuses while a node is down.

**Test.** cluster `TestClusterVersionIsDurableBeforeItIsUsed`.

# Later nodes in another scope or repository are not fenced (open)

**Found by** an independent model that tested the fixes of identity and fencing.

**Symptom.** A later node was frozen during `node accept-disk`. It then served the given-up data and acknowledged writes, if the cluster had changed its repository since the copies, or had already returned to them once.

**Cause.** The accepted disk reads records and writes the abandonment ([bug 2223](2223-silent-later-nodes-served-given-up-data.md)) only in its own scope and repository.

**Test.** membership `TestKnownIssueLaterNodeInAnotherRepositoryIsNotFenced`, which is expected to fail.

**Not tried yet.** A cluster could leave a pointer to its successor in the scope or repository that it leaves. But a scope has several successors: production may have left it because a clone wrote first.
Each would need its own proof of silence ([bug 2300](2300-accepted-clone-fenced-its-original.md)), and the pointer is a new stored format.

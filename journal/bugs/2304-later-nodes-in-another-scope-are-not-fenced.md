# Later nodes in another scope or repository were not fenced

**Found by** an independent model that tested the fixes of identity and fencing.

**Symptom.** A later node was frozen during `node accept-disk`. It then served the given-up data and acknowledged writes, if the cluster had changed its repository since the copies, or had already returned to them once.
So did later nodes whose coordinator ran during the acceptance.

**Cause.** The accepted disk read records and wrote the abandonment ([bug 2223](2223-silent-later-nodes-served-given-up-data.md)) only in its own scope and repository. Beside a coordinator it warned and served.

**Fix.** A cluster lists each new scope in the register `successors` of its repository, and a new repository in that of the former one. An accepted disk follows those entries,
and fences each store that continues its own scope, has records of later nodes, and is silent ([bug 2300](2300-accepted-clone-fenced-its-original.md)). If a coordinator runs there:

| The coordinator | The accepted disk |
|---|---|
| Is this node, or a witness that answers it | Is a clone, or late in its own cluster. It serves, and fences no store of that scope. |
| Is a later node, and later nodes call | Observes again, because it tells them to exit. |
| Is any other node | Neither fences nor serves until the next `node accept-disk`. A clone and a cut-off rollback look the same. |

**Tests.** membership `TestLaterNodeThatMissedAnAcceptanceDoesNotServe`, `TestAcceptedDiskDoesNotServeBesideALaterCoordinator`; identity `later_fence_test.go`.

**Cost.** One more register, and the field `former_ids` in the scope, which earlier releases ignore. An acceptance takes one more round, and up to 33 s beside later nodes in a successor.
It needs a second `node accept-disk` after a later coordinator has run, or if a later repository is lost. The register is unsigned, so whoever can write to a repository can direct the fence to another one that has this cluster's objects.

**Limits.** Without a readable entry in the disk's repository, nothing leads to the later nodes. A silent original that has added nodes is now also fenced in its later repositories and scopes.
Its copy has the same disk, repository and messages as a rollback whose later nodes are down, so no rule can spare it; `TestKnownIssueAcceptedCopyFencesAStoppedOriginalThatHasAddedNodes` shows that.

**Rejected.** Fencing as soon as the coordinator falls silent would let a forgotten clone stop production at its next outage. One fence for all scopes would stop clusters that do not descend from the disk.

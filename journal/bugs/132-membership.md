# Pages on membership contradicted each other

**Found by** a model that listed the promises. Three of the four stronger statements cannot hold, so their pages were corrected.

| Statement | Outcome | Test of the actual behaviour |
|---|---|---|
| A majority of the nodes, or any one returning node, recovers every write. | With seven nodes, the absent three can be all replicas of a shard. And a node that crashed after its peer had stopped has the same disk as one that was rolled back. Clean stops now restart in any order (bug 97). | `TestLimitMajorityWaitsAfterCrashesAtDifferentTimes` |
| The same command starts a node in any state. | Other promises require that a removed node stays out, that excluded and diverged nodes exit, and that a later format is refused. | `TestRemovedNodeExitsAndStaysOut`, `TestHolderOfLostWritesRefusesToRejoin` |
| Never erase a directory, but delete that of an excluded node. | The first statement is the stronger one and now holds: both pages say to dump the directory and move it aside. | |
| `node remove` always revokes the certificate. | A handshake proves only possession of a key. Refusing a shared key would exclude the members that use it. | `TestRemovalErasesTheReplicasAndRevokesTheCertificate` |

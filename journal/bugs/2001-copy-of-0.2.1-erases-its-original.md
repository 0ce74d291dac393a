# A copy from release 0.2.1 erased its original

**Found by** an independent model that tested upgrades.

**Symptom.** A copy that was started under 0.2.1 had removed the copied node ids. After both clusters were upgraded, each node of the original that reached the copy through `--join` erased its keys. Without the removal, it exited as diverged.

**Cause.** The copy has the original's cluster id, node ids and tokens. Only a fork id told them apart, and 0.3.0 ignored it.

**Fix.** The fork id is read from the document that 0.2.1 left in the topology. Each handshake carries it again, in the encoding of 0.2.1, and the callee refuses another one unless the caller is at its listed address. Before cluster version 5 a callee may not check, so a node fetches the topology of a server before it takes an address, a topology or a removal from it. A cluster with a fork id also answers no call by address from 0.3.0, which would take the answer for its own.

**Tests.** identity `TestOnlyTheOwnClusterRemovesOrRedirectsANode`, `TestHandshakeRefusesTheCopyOrTheOriginalOfTheCluster`.

**Cost.** In a cluster with a fork id, nodes cannot move while some run 0.3.0. A node that missed a fork of its own cluster must return at its listed address.

**Limits and alternatives.** Comparing the witness scope would have locked out every node that was down while its cluster lost its incarnation. A copy that runs 0.3.0 at an address that the original lists for the same node id is still not recognized when the original calls it.

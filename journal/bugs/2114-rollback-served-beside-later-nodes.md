# Rolled-back disks served beside nodes that had joined later

**Found by** an independent model that tested copies and rollbacks.

**Symptom.** Three disks returned to a state from before two more nodes joined, while the repository was unavailable or rolled back too. They served overwritten values, and the later nodes quarantined the only current data. Release 0.3.0 detected this.

**Cause.** The fix of bug 2003 refused the lanes of unlisted nodes, whose batches carried the evidence.

**Fix.** A node asks each caller with an unassigned id what it has seen, and counts the answer like a record in the repository. An answer after the admission stops the node, which waits at its next start. A caller that lists the node at another address has seen a clone, and does not count.

**Tests.** identity `TestUnlistedCallerExposesARolledBackDisk`; membership `TestNodesThatJoinedAfterTheCopiesExposeARollbackWithoutTheRepository`.

**Cost.** One call for each new node that calls before the topology lists it. A start waits up to 1 s for such a call.

**Limits and alternatives.** A disk can be admitted before the first call, which a connected node makes within 250 ms. A quarantine at that point, as in 0.3.0, would take a majority away without asking the operator.

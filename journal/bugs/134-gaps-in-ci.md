# Bug 134: CI did not run the faults that had lost data

**Found by** an independent model that read the documents and the history.

**Symptom and cause.** CI ran the black-box check only with its defaults: four or five nodes, and no power loss or partition. The race detector skipped four layers, and one
test with the tag `faults` was in no target.

**Fix.** `make test-faults` runs the check on 16 nodes, and with partitions and power losses, from which its restore and its start from copies also draw. `make test` finds
the packages with that tag itself. `make test-race` covers every layer of the server.

Two further transitions cut the survivors' power, or partition them, during a recovery and just after it.

**Crossing.** Outside CI, each of the 51 faults ran once during a round, a restore and a start from copies, followed by a recovery. That found bugs 422 and 481.
Only kills, pauses, power losses and partitions fall into the recovery itself.

# The removal of a node erased the data that it kept after a restore

**Found by** an independent model that tested restores.

**Symptom.** `node remove` exited with 0 while a damaged safety snapshot was being verified. The salvage copy then lacked whole shards.

**Cause.** Kept replicas do not move with the shards, and a node left as soon as it had no live replica.

**Fix.** While a generation is kept, a removal does not begin without `--force`, and a running node does not leave. The second rule covers a removal that began before the switch. A node that is down can be forced out, because the salvage copy would otherwise wait for it for ever.
The first fix let every node that was down leave; [bug 2231](2231-node-that-is-down-leaves-with-kept-data.md) corrects that.

**Test.** `TestRemovalWaitsUntilNoReplacedDataIsKept`.

**Cost.** No running node leaves until the verification ends, even one that keeps nothing.

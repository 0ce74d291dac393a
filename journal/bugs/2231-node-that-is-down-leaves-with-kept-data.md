# 2231: A node that was being removed left with kept data once it was down

**Found by** an independent model that read the fix of bug 2133, as a lead.

**Symptom.** `node remove` began before the switch of a restore, and the node restarted while the safety snapshot was being verified. It was removed meanwhile, and the salvage copy lacked its shard.

**Cause.** The planner let every leaving node go that was down, so that `--force` could give up a lost one. Nothing recorded whether the operator had asked for that.

**Fix.** A forced removal is recorded with the current generation. While data is kept, only a node that is down and has that record leaves. A repeated `node remove` names `--force`.

**Cost.** The removal of a dead node waits for the verification, unless it is forced after the switch.

**Tests.** `TestNodeThatIsBeingRemovedKeepsReplacedDataWhileItIsDown`, `TestNodeThatIsDownLeavesWithKeptDataOnlyByForce`.

## A second lead, which loses nothing

The safety snapshot of an undo can name a restored cut as its parent before that has been read. It is then like any safety snapshot that builds on unread objects: its own
verification reads the parent, the nodes keep the replaced data until then, and damage makes it FAILED and yields a salvage copy. No other cut builds on it meanwhile.
`TestUndoKeepsTheReplacedDataIfTheParentOfItsSafetySnapshotIsDamaged` shows that, and needed no change of the rule. Waiting instead would delay each undo by a read of all data.

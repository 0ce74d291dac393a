# A pipelined write passed a refused `MULTI`

**Found by** an independent model that read the front end. A test with a simulated store then showed it.

**Symptom.** One command of a `MULTI` was refused during a change of leader, and the next was queued. A write of the latter's key behind `EXEC` was applied, so a resent `MULTI` would overwrite it.
A `MULTI` that was discarded for lack of memory protected none of its earlier keys.

**Cause.** The keys were recorded at the refused command, when the later ones were unknown.

**Fix.** The refused command stays in the queue, and `EXEC` records all keys. That of a discarded `MULTI` refuses all writes that are pipelined behind it, as a discarded request does.

**A fault of the fix.** Its first version also added the refused slot to those of the `MULTI`, so `EXEC` crashed a node that had no topology yet. An independent model that tested it found that,
and so did `TestNodeWithoutATopologyRefusesTransactions`.

**Cost.** A refused `MULTI` keeps its memory until `EXEC`.

**Tests.** frontend `TestRefusedMultiRefusesLaterWritesOfAllItsKeys`, `TestMultiThatWasDiscardedForMemoryRefusesLaterWrites`.

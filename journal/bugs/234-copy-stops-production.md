# The witness values of a copy stopped production

**Found by** an independent model that tested the membership fixes. After a drill at the same addresses, a rolling restart hung, or one stop was a total outage.

**Cause.** The copy overwrote the records and the fence. A confirmed node stayed suspect, and the fence was examined once in a term.

**Fix.** A node whose peers are all intact is no longer suspect, and replaces a foreign record within a minute. A coordinator ignores a fence whose author accepts it, and moves to a new name within 10 s. If the author's original is down, the fence cannot be told from a real one, and holds until that node is started or removed.

**Cost.** One listing a minute from each node, and one every 10 s from the coordinator.

**Test.** membership `TestWitnessValuesOfACopyStopNoRollingRestart`.

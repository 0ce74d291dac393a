# The first write after a pause was refused, however late it came

**Found by** an independent model that tested requests. The fix of bug 621 caused it.

**Symptom.** After a pause of 0.6 s at a round trip of over 90 ms, the first write of each of the node's 16 shards got `TRYAGAIN`, even 5 s later.

**Cause.** A resumed leader needs a quorum check before it logs. Only a proposal started that check, and it waits for less than that round trip.

**Fix.** The tick that notices the pause starts the check.

**Cost.** One query for each led shard after such a pause. A write within the first round trip can still be refused.

**Test.** multiraft `TestLeaderAcceptsAWriteLongAfterAPauseAtAHighLatency`.

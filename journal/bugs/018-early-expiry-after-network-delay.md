# A network delay made keys expire early

**Found by** an independent model that tested transactions. A lock with `PX 3000` lasted 2.5 s, and after a stall of 8 s keys expired up to 7.2 s
early.

**Cause.** A peer's clock was taken from the send time in its batches. Two delayed peers formed a quorum that set the shard's time back, and TTLs were
added to that time.

**Fix.** A batch only raises a lower bound of its sender's clock. The echo of a query gives an upper bound, and the lower one falls only if that demands it.
The query is a leader query for a group that does not exist, which release 0.2.0 echoes too. Keys expire by the quorum's lower bound. A TTL starts at the
upper bound: the leader adds the difference to the TTL before it proposes the command, so no format changes.

**What failed.** The first fix kept one time, which was the local clock if that lay between the bounds.
A leader with a wrong clock that had heard only delayed batches still lost their delay (300 ms on real processes). The
local clock was also trusted within 250 ms of the quorum's, which is now 50 ms.

Release 0.2.1 expired keys by the local clock if that lay between the bounds, because the lower bound makes them late by the one-way latency with all clocks correct. The local
clock is then at most a round trip ahead, and the commit of an expiry takes as long. That argument failed for the two ticks after such a delay ended, and keys expired up to 300 ms early.

**Late or early.** No choice of the time avoids both. Take a leader whose clock is right and whose incoming messages have all been 300 ms late, and one whose clock is 300 ms ahead and
whose outgoing messages have been as late. Both have received the same bytes at the same local times. A key that is due by the local clock must be gone for the first, and must
stay for the second. A lock that ends early is a wrong answer and one that ends late is not, so the key stays.

Only waiting tells them apart: a replica could hold back each committed entry until a majority's clocks are known to have reached its time. That was designed and not built. Every replica
needs the rule, because a follower can succeed the leader at once. It would also put a clock into the path of every write, and the replication layer does not know the time in a command.

**Rejected.** Adding TTLs to the later of the local clock and the shard's time would let one wrong clock postpone expiry even when all replicas are up.

**Cost.** One small item per tick to a peer whose bounds are over 50 ms apart. While every message since a node's start has been delayed, keys expire late by the inbound delay, and a TTL is longer by up to
the round trip, which `PTTL` shows. If a leader has heard only one other replica since its start, and their clocks differ, nothing shows which is right, and a key lives longer by
their difference. Bounds within 75 ms of each other count as equal.

**Tests.** multiraft `TestNetworkDelayDoesNotMoveAGroupsTime`, `TestGroupTimeNeverLeadsIfMessagesAreDelayedFromTheStart`, `TestGroupTimeAndItsMaxLagEncloseTheCorrectTime`; txn `TestEachShardAddsItsMaxTimeLagToTTLs`;
transactions `TestTTLIsCompleteIfALeaderWithAWrongClockHearsOnlyDelayedBatches`.

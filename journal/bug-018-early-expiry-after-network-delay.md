# A network delay made keys expire early

**Found by** an independent model that tested transactions. A lock with `PX 3000` lasted 2.5 s, and after a stall of 8 s keys expired up to 7.2 s
early.

**Cause.** A peer's clock was taken from the send time in its batches. Two delayed peers formed a quorum that set the shard's time back, and TTLs were
added to that time.

**Fix.** A batch only raises a lower bound of its sender's clock. If a peer seems to be behind, a query is echoed, which gives an upper bound. The
estimate falls only if that bound demands it, and equals the local clock if that lies between the bounds. The query is a leader query for a group that
does not exist, which release 0.2.0 echoes too.

**Rejected.** Adding TTLs to the later of the local clock and the shard's time would let one wrong clock postpone expiry without bound.

**Cost.** One small item per tick to a peer that seems to be behind. A leader whose own clock is wrong, and that has only heard delayed batches since
it reconnected, still lags by their delay.

**Test.** multiraft `TestNetworkDelayDoesNotMoveAGroupsTime`.

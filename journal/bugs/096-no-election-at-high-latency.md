# 96: no leader was elected at a delay at which writes still worked

Found by an independent model that tested limits. At a one-way delay of 0.6 s, a shard took no write in the 60 s after its leader was killed.

**Cause.** Raft checks a leader's quorum after 1 s. A follower on a live node counted as active only once it had acknowledged an entry of this leader,
which takes a round trip of 1.2 s. So every new leader stepped down.

**Fix.** For the first 4 s of a term, any follower on a live node counts. Reads and writes still need a real quorum. The shard then took a write 7.9 s after the kill.

Votes then still split repeatedly, for up to 22 s in simulation, because the jitter is no longer than a message's delay. More jitter hardly helped, and
neither did the election rank, on which replicas can disagree. After a slow pre-vote, all but the live voter with the lowest id now wait 2 s longer for votes.

**Test.** `TestLeaderIsElectedAtEveryDelayAtWhichWritesSucceed`.

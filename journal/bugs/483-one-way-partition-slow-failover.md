# Failover took 2 s when a leader received nothing

**Found by** an independent model that tested the core. 0.2.0 fails too.

**Symptom.** With all peer packets to a leader dropped, its shards took no write for up to 2.1 s. The promise is 1.5 s.

**Cause.** The leader's data kept arriving until its congestion windows were full. The batch with `flagNotHearing` was then held back, and the followers began their timeout of 800 ms late.

**Fix.** A node also takes a peer for down if no lane has had a TCP acknowledgement for 850 ms although data is outstanding, and its batches have stopped. A peer that has
received nothing for that long has drawn the same conclusion. In 30 trials the longest gap of `SET` was 1.11 s; before, 4 of 15 exceeded 1.8 s.

**Cost.** One `getsockopt` for each lane and tick. It works only on Linux.

**Test.** `TestActiveLeaderIsReplacedOnlyIfItAcknowledgesNothing`.

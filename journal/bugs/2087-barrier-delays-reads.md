# 2087: A barrier delays reads when a member dies (open)

**Found by** an independent model that tested reads under faults.

**Symptom.** Five nodes of 0.3.0 with links of 2 ms each led a hot key that `TXN`s from all nodes incremented. With a member killed during a barrier, the slowest `GET` on the other nodes took 117 to 156 ms.
The same kill without a snapshot gave 47 to 94 ms. These are medians of four trials, in two runs. With a frozen member, one of the two runs showed it.

**Reproduction.** With 800 transactions a second and round trips of 4 ms, the slowest `GET` took 36 to 62 ms with a member killed in a barrier, and 16 to 20 ms with a kill alone.
With 2,000 a second and round trips of 8 ms it took over 100 ms with or without a barrier, and also without any fault.

**Cause.** In the traced runs, no read waited for the gate. A barrier leaves more transactions pending, and a read must learn the outcome of each one that a cut may have.

- After the release they commit in quick succession, and each commit restarts the read. That took up to four views and 26 ms without any failure.
- The slow probes ended after 28 to 44 ms with a commit. They seem to have waited for the failover of a shard of the dead member.
- After a barrier the home cannot answer alone. It asks the dead leader, and that leader's followers only when the probe is repeated, 20 to 40 ms later.

**Failed attempt.** Asking the followers at once removed the third wait in the unit test, but not on real processes: 28 to 63 ms in ten trials, against 36 to 62 ms. It is not in.
If the followers have logged the request, [only their leader can answer](../reads-beside-a-straggler.md#the-case-that-cannot-be-answered).

**Tests.** txn `TestKnownIssueBarrierAddsAWaitToAReadBesideAFrozenParticipant`, `TestKnownIssueReadThatNeedsAFrozenParticipantIsRefused`.

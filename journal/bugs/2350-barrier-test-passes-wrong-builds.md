# The test of a barrier's delays passed wrong builds

**Found by** an independent model that reviewed new tests. A build that held writes for 150 ms in half of its barriers passed snapshot
`TestFrozenMemberBlocksNoReadAndDelaysNoWriteBeyondTheBound` six times of six on one loaded core.

**Cause.** A late trial was excused by the machine's delay, 200 to 600 ms there, while three timely ones passed the test. It also ignored failed reads and attempts that
did not abort. It allowed for one sync, so a slow disk could have failed a correct server.

**Fix.** A trial counts only if the machine's delay is at most 40 ms, whatever its latencies. That delay is the larger of two measurements:

- the slowest request in the 100 ms before the snapshot, which includes every sync of the servers;
- the largest run delay of the scheduler in any 50 ms, plus three times the slowest control sync.

The test passes if the first twelve counted trials meet every bound outright, and no other trial has a violation that its delay does not explain. It fails on five counted violations, which include
a failed read and an attempt that is not FAILED. Otherwise it is skipped after 24 counted trials or 40 s.

| Build | Result |
|---|---|
| Holds for 150 ms | Fails |
| Holds for 150 ms in half of the barriers | Fails; skipped on one loaded core |
| Holds or refuses writes for 2.3 s | Fails |
| Retries the attempt, which completes | Fails |
| Correct, with 8 or 40 ms added to each sync | Never fails |

**Cost.** The measurement is pessimistic: 30 ms on cores where no read took 7 ms. On saturated cores the test therefore takes 40 s and gives no result.

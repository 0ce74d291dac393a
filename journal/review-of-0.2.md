# A review of the speed work before 0.2

About 100 commits changed the server in 80 minutes, mostly for speed. A model that had not written them read their server
code with its callers, and looked for lost data, wrong answers, diverging replicas, reused buffers, races, leaks and panics.
It found no lost data and no wrong answer. It found three other faults, each of which now has a test that failed before.

| Fault | Effect | Why the tests missed it |
|---|---|---|
| A former leader refused a forwarded write with `messageVote`. Since the roles were split, that kind reaches the middle node's transaction coordinator, which drops it. | After a change of leader, linear transactions waited 250 ms for a resend. | The resend hides it, and clusters of under 16 nodes do not use the linear schedule. |
| The reserve for unpipelined connections was added to the current limit. The first timeout of a stalled shard lowers that limit from 3,072 to 512, while 3,072 transactions still wait. | Clients of healthy shards got `TRYAGAIN`. | The test of this case normally ends before the first timeout. It failed under the race detector, and in both runs that were extended to 8 s. |
| An idle proposer dropped its free batches and kept their size. | After some bursts, no command buffer was reused. | Benchmarks do not idle. |

The first fault shows a gap: the schedule that a large cluster uses hardly runs in the tests with real processes. So
`TestPromisesHoldForClients` ran on a build with `minLinearNodeCount` set to 1, for two rounds on six nodes, and for two
rounds on five nodes with the race detector. Both passed, with no report of a race.

## Suspicions that were not reproduced

- The transactions of a stalled shard fill the node's limit until they time out. Pipelined transactions on its other shards
  have no reserve.
- A reader that waits for a shared cached block gets the error of the reader that loads it, including a cancellation. A
  restore then reads that shard again.
- The bound on evidence counts bytes. The shard of a hot account can reach it within minutes of another shard's loss, and a
  later `shard recover` then reports a period whose partial transactions it cannot list.
- A crash forgets the deferred discarded ranges. Their space returns only with the shard's next retirement.
- A damaged group that cannot be flushed keeps its replay cost, and so can request a flush every 10 s until its repair.

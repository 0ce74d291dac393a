# `revert` trusted the clock of one node

`revert` asked one random node for the time. If that clock was ahead, a deleted key whose expiry time had not come counted as expired and so as unchanged. It was not
written, and the command exited with 0. An independent tester found it by reading, and showed it on real processes.

| Option | Outcome |
|---|---|
| Always write an absent key, and let its shard expire it | Rejected: keys that have really expired would count as reverted, in every repetition and in the net change. |
| The median clock of all leaders | Kept. It also makes the comparison of expiry times independent of one clock. |

`TestRevertIgnoresOneFastClock` covers it. `TIME` now follows the injected clock offset, like the node's other clocks.

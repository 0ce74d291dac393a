# What the commit protocol can still save

## Problem

A transfer took 10 protocol messages and 47 allocations, and the two transaction roles 13 to 16% of the CPU. On 400 nodes no two of its messages share a
packet. The goals were 10 allocations, and a third fewer unshared packets. **The protocol reached neither, and its rule and schedules are unchanged.**

## The least number of packets

A shard must get its request. It must also confirm the outcome before the reply, or else every read of its keys has to ask another node, which a
[straggler](reads-beside-a-straggler.md) then blocks. Over TCP, the last message between two nodes also draws an acknowledgement. Calculated for the payment mix:

| Schedule | Messages for 2, 3 and 4 shards | Rounds | Messages per transfer | Segments |
|---|---|---|---|---|
| Today, from 16 nodes on | 2, 5, 12 | 2, 2, 1 | 3.1 | 4.35 |
| A chain through all shards and back | 2, 4, 6 | 2, 3, 4 | 2.5 | 3.75 |
| A ring, whose middle shards learn the outcome later | 2, 3, 4 | 2, 3, 4 | 2.1 | 3.7 |

So these schedules save at most 15% of these segments, for four times the rounds on four shards. I built neither. Datagrams in place of TCP would save 29%
with today's schedules. On 24 nodes at 1,000 transfers a second, where a pair of nodes has less traffic than at full scale, a transfer took 3.35 frames,
probes included. Releases already ride on later packets, so a watermark for them could save at most the remaining 0.25.

## Changes and experiments

`benchmarks/transferprofile/measure.py` on three nodes at the peak. Figures separated by semicolons are alternating runs. Those on four cores shared a busy machine.

| Change | Cores | CPU µs before | After | Allocations before, after | Verdict |
|---|---|---|---|---|---|
| Local messages unencoded; one allocation for a `TXN`, and no closures in a `GET` (not measured apart) | 4 | 135; 119 | 133; 113 | 54; 51 and 49; 47 | Kept |
| The linear schedule on three nodes | 4 | 106; 97; 93 | 98; 118; 110 | 50 and 55 | No gain |
| No probe after a later commit, which is unsafe | 4 | 112; 104 | 108; 98 | 49 and 46 | Bounds what cheaper probes could gain. The p99 of `GET` fell from about 640 to 105 ms. |
| Profile-guided optimization | 4 | 196; 187; 164; 182 | 203; 170; 168; 189 | | No gain above the noise; the first build takes 5 CPU-minutes more |
| One running command for each shard | 32 | 185; 154; 145 | 163; 147; 155 | 27 and 19 | With 512 in flight, 30; 37; 37 thousand a second against 32; 43; 44 |
| Two running commands | 32 | 185; 154; 145 | 162; 148; 155 | 27 and 21 | There, 34; 37; 40. Added in 8a0e2e7 and removed in b87ddbe. |

I expected larger entries to save CPU. They save allocations, but the time goes to cache misses on each transaction's keys, votes and records, which no batch shares.
The largest item of the roles, `StoreOutcome`, has 1 to 2% of the CPU.

**Deciding at the home in one action,** after the other shards have granted, would halve the logged actions of a two-shard transfer. I estimated 10% at the peak of a
small cluster, from the 23 µs that a third shard adds, and did not build it. It takes two rounds and twice the packets of the linear schedule. Its final record would also
answer a resend before the other shards show the commit, which `visibility.pml` refutes as `BUG_RECORD_BEFORE_ACK`.

## Large nodes

At 150,000 transfers a second on 32 cores, a node used 7.7 cores, and its two roles 0.9 together. By extrapolation, they limit a node at about 100,000 transfers a second, or
15 cores. That is 80 times the design load, so they were not split further.

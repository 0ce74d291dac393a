# 71: after a burst, a packet-limited cluster committed nothing

Found by an independent model that tested overload. 24 nodes took 1,000 payments a second, each capped at 1.4 times its packet rate. After 10 s at four
times the load, no payment succeeded and no snapshot completed for as long as the normal load continued. [400 servers](../collapse-at-400-servers.md) had
collapsed too. No fix has run at that size.

## Cause

| Per node and second | Normal | Collapsed | In the burst, with the first windows |
|---|---|---|---|
| Attempts | 43 | 208 to 433 | 28 to 38 |
| Commits | 43 | 0 | 28 to 38 |
| Refusals by the node's limit | 0 | 0 | 0 |
| Transaction messages | 205 | 900 to 1,200 | 160 |
| Dropped packets | 0 | 650 to 1,020 | 0 |

A lost packet stalls its connection, the peer is suspected, and the attempt fails within about 200 ms. Clients resend, and each attempt costs more packets than a
commit. The first guess, by reading, was the floor of 512 on a node's transactions in progress. That limit never engaged, but it also ignores attempts that fail so soon.

A packet capture on 96 nodes showed a second loop. Link probes and their dials were about 40% of what the saturated coordinator received. A failed probe made its
sender and both intermediaries probe again.

## Fix

1. A node that is suspected briefly, answers, and is suspected again means congestion, if [TCP confirms it](462-pauses-taken-for-congestion.md). The coordinator then keeps a window for each late node, which can be far
   below one request, and refuses the excess before it sends anything (`txn/congestion.go`).
2. It repeats requests a quarter as often meanwhile.
3. For 5 s after a refusal, the node writes to each peer at most once in 10 ms, except on the barrier's lane (`transport/coalescing.go`). On 18 nodes, a node's two
   Raft peers sent 700 of its 950 packets a second. Coalescing lowers that to about 280, which frees more than the clients' resends take.
4. A failed probe causes no other, a silence causes one only after 1 s, and a node probes one peer at most once in 100 ms times the node count.

## What failed

- Relaxing the windows after 20 s released the remaining backlog, and in simulation saturated some nodes again.
- Windows alone left a node with little spare capacity saturated, because refusals cost their clients' packets, up to half of the cap.
- Admitting nothing for up to 600 ms while a barrier started let snapshots complete during a backlog, but a cut must refuse no write. It is removed.
- The windows' target delay must rise by what coalescing adds, which is about 20 ms. Without that, they kept refusing at 60% of the cap, in one run on busy cores.
  With 60 ms, the simulated cluster committed a third less.
- Suspecting a node later during congestion shortened the tail, but would delay `UNKNOWN` beyond the documented 200 ms.
- A model that tested the fix found that two pauses of 300 ms of one node refused most of a pipeline for 9 s, and that cuts then refused transfers between other
  nodes. A window without a backlog now admits a whole batch, and a small cluster forgets it sooner.

## Results

One run each, with a burst of 4 times the load for 10 s. "Recovered" is the time from the burst's end until a later snapshot has completed, and no payment has failed or
been backlogged for 4 s. Clients give up after 10 s, so it cannot be much under 14 s. Every snapshot agreed with the clients' record.

| Nodes; payments/s; cores | Cap | Variant | Recovered, s | Without coalescing |
|---|---|---|---|---|
| 18; 450; 4 | 1.15 × busiest | Two runs | 16; 24 | Not in 36 s |
| 18; 450; 4 | 1.4 × median | Resends every 100 ms; 50 ms | 16; 14 | |
| 18; 450; 4 | 1.4 × median | A queue of 560 ms | 18 | |
| 24; 400; 4 | 1.15; 1.2 × busiest | A fifth on one account; also a zone frozen | 18; 10 | |
| 24; 400; 4 | 1.6 × median | A zone killed | 22 | |
| 48; 200; 4 | 1.2 × busiest | A burst of 6 times | 32; served after 22 | |

A run of the first row did not recover while the host took half of the cores' time. Its latency was 100 ms before the burst.

### On an idle machine

The machine had 32 cores, and each run had 6 to 32 of them. One run each, with the same burst and clients. A zone was killed 4 s into the burst, and a hot account took a fifth of the payments.
"Served" is the time from the burst's end until 4 s have passed without a failure or a backlog, and "snapshot" until one that was requested after it has completed.

| Nodes; payments/s | Cap | Variant | Commits/s in the burst | Served, s | Snapshot, s |
|---|---|---|---|---|---|
| 24; 1,000 | 1.4 × median | The original script | | Both within 15 | |
| | 1.2 × busiest | | 2,020 | 12 | 14 |
| | 1.2 × busiest | Hot account | 3,672 | 6 | 9 |
| | 1.6 × median | Zone lost | 1,759 | 14 | 10 |
| 48; 2,000 | 1.4 × median | | 2,882 | 16 | 20 |
| | 1.2 × busiest | | 3,888 | 16 | 6 |
| | 1.2 × busiest | Hot account | 7,556 | 8 | 9 |
| | 1.6 × median | Zone lost | 2,050 | 20 | 10 |
| 48; 4,000 | 1.4 × median | The original script, no control | | Both within 12 | |
| 96; 4,000 | 1.2 × busiest | | 10,506 | 20 | 12 |
| | 1.6 × median | | 7,938 | 30 | 15 |
| | 1.4 × busiest | Hot account and zone lost | 15,663 | 4 | 8 |

Each other row had a control without the burst, in which no payment failed. Every checked snapshot agreed with the clients' record: all of them, or the last three on 96 nodes. The cores were over 90% busy in the bursts.
A hot account raises the busiest node's rate and so the cap, which makes those rows easy. In the last one the cap hardly applied.

## Snapshots during a backlog

A backlog keeps the barrier's round trip at 60 to 120 ms, and a cut may refuse no write. So a node that has refused for 30 s admits nothing to its congested peers for 0.6 s around each multiple of 5 s on the wall clock,
whether or not a cut is due. After five aborts for a delay, most attempts start at such a time.

24 nodes took four times their load for 80 s, twice with each build.

| | Before | With drains and [spaced marks](642-slow-marks-cascade.md) |
|---|---|---|
| The first delayed snapshot took | 81 s; 82 s | 37 s; 38 s |
| Later ones in the overload took | None started | 9 to 30 s |
| Commits a second | 1,749; 1,709 | 1,795; 1,791 |

Drains after 15 s slowed the simulated recovery from a burst of 10 s. Letting a barrier go on despite one slow node did not help, because the round trips also exceed the longest hold.

## What remains

Coalescing saves nothing on a link that carries under 100 packets a second. Where clients and transaction messages take nearly all of a node's packets, a backlog ends slowly: in
simulation, 36 s were not enough. That is likely on 400 servers. After a real congestion, windows also keep refusing on cores that stay starved.

Most attempts still fail in the first 30 s of a backlog (`TestKnownIssueBacklogBeforeItsFirstDrainKeepsQueuesTooLongForABarrier`). Drains need clocks that agree within about 100 ms, and stop no plain write.

After a burst of 40 s, the simulated cluster does not recover, with or without drains: the backlog of stalled packets grows without bound at two nodes. The model neither merges nor discards those as TCP does, and real processes recovered.

A dead link is found about 1 s later. Read-only transactions and plain writes have no window.

**Tests.** `TestPacketLimitedClusterCommitsDuringABurstAndRecovers` and the others in `txn/congestion_test.go`; `TestNodeThatAllOthersSuspectGetsABoundedProbeRate`;
`TestOnlyAFullWindowRefusesAndStartsCoalescing`; `TestCoalescingSpacesWritesAndKeepsTheirOrder`;
`TestLastingBacklogDrainsItsQueuesWhenADelayedSnapshotStarts`; `TestDelayedRequestInAnOverloadedNetworkCompletesInTheNextDrains`. Open: `TestKnownIssueResendsKeepAClusterWithLittleSpareCapacityOverloaded`.

# 71: after a burst, a packet-limited cluster committed nothing

Found by an independent model that tested overload. 24 nodes took 1,000 payments a second, each capped at 1.4 times its packet rate. After 10 s at four
times the load, no payment succeeded and no snapshot completed for as long as the normal load continued. [400 servers](collapse-at-400-servers.md) had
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

1. A node that is suspected briefly, answers, and is suspected again means congestion. The coordinator then keeps a window for each late node, which can be far
   below one request, and refuses the excess before it sends anything (`txn/congestion.go`).
2. It repeats requests a quarter as often meanwhile.
3. A window with a backlog admits nothing for up to 600 ms while a barrier starts. Without this the load was served, but no snapshot completed in 36 s.
4. A failed probe causes no other, a silence causes one only after 1 s, and a node probes one peer at most once in 100 ms times the node count.

## What failed

- Relaxing the windows after 20 s released the remaining backlog, and in simulation saturated some nodes again.
- Suspecting a node later during congestion shortened the tail, but would delay `UNKNOWN` beyond the documented 200 ms.
- A model that tested the fix found that two pauses of 300 ms of one node refused most of a pipeline for 9 s, and that cuts then refused transfers between other
  nodes. A window without a backlog now admits a whole batch, a small cluster forgets it sooner, and a barrier stops only windows that refuse.

## Results

One run each unless stated, on 8 cores that were 66 to 96% busy before the burst, and with revisions of the fix from its last hour. The clients are unchanged. "Recovered" is the time from the
burst's end until 90% of the load is served and a snapshot has completed. Every snapshot agreed with the clients' record.

| Nodes; payments/s | Cap | Burst | Recovered, s | Without the burst |
|---|---|---|---|---|
| 24; 1,000 | 1.4 × median | 4 × | 21 to 27, in 4 runs | Served |
| 24; 1,000, queue of 560 ms | 2.0 × median | 4 ×, which it nearly served | 9 | Served |
| 24; 1,000, a fifth on one account | 1.3; 1.1 × busiest | 4 ×; 6 × | 12; 18 | Served; not run |
| 24; 1,000, a zone frozen; killed | 1.8; 1.6 × median | 4 × | 18; 21 | Not run |
| 48; 1,000 | 1.3 × busiest | 4 × | 18 | Served |
| 48; 1,000, a zone killed | 1.6 × busiest | 4 × | 9 | Served |
| 96; 800 | 1.3 × busiest | 5 × | 15 to 21, in 3 runs | Served |

## What remains

A refusal still costs its client's packets, which were up to half of the cap. A node with less spare capacity than that stays saturated for longer. On 96 nodes at 1.2 times the
busiest, about 1% of payments still failed after 45 s. With clients that resend every 100 ms, 24 nodes served 70 to 100% after the burst, and one of two runs had recovered in 45 s.

A dead link is found about 1 s later. Read-only transactions and plain writes have no window.

**Tests.** `TestPacketLimitedClusterCommitsDuringABurstAndRecovers` and the others in `txn/congestion_test.go`; `TestNodeThatAllOthersSuspectGetsABoundedProbeRate`.

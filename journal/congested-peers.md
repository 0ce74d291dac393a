# Peers that seem silent on a congested network

## Problem

Behind a capped network, one node's leaderships sometimes moved ([overload.md](overload.md)). The guess there was a member that failed barriers. Once the log
named the cause, it was another in these runs: a peer had sent no complete Raft batch for 800 ms.

Three nodes took 30,000 transfers a second, and their loopback interface was then capped at 100 Mbit/s for 6 s. TCP had 36 retransmission timeouts, and the
sockets' send queues, those of the clients included, grew to 45 MB, which is 3.6 s of that link.

## Change

A peer stays up for as long as 4 s without a batch, while any message from it, or part of one, arrives on any lane. Pings do not count, because a node answers
them before it replicates. A frozen or cut-off node sends nothing, so its failover still starts after 800 ms. The cost is a slower failover from a node whose
replication alone hangs.

| Three pairs of runs, side by side on a busy machine | Before | After |
|---|---|---|
| Times that a peer counted as silent | 4; 1; 1 | 0; 0; 0 |
| Thousands of transfers that did not succeed within 1 s | 182; 183; 159 | 179; 168; 173 |

A longer timeout for all was not tried, because it delays every failover.

## What remains

The change does not shorten the stall after a sudden cap. The send queues would explain its 3 to 4 s, but I did not find out which sockets hold them.

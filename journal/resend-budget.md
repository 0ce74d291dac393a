# A budget for resends to one node

The figures below come from simulation only.

## Problem

The payment load collapsed on 400 servers, whose limit is packets. Each request had its own resend timer, each resend went to three replicas, and with 400 peers no two resends shared a packet. Attempts stay alive after their clients have had `UNKNOWN`, so the resends kept a replica set from electing leaders even after the clients had stopped.

## Decision

Only the times of messages change. A cluster of at most 8 nodes behaves as before.

1. Each outbox has a token bucket for the packets that broadcasts, resends and orphan inquiries open. It holds 2 tokens and gains one in 2.5 ms times the node count, at most 1 s. Without a token, a message joins the next packet to its node, or leaves with the next token. An answer refunds a token. First requests, and resends to a newly known leader, need none.
2. A request's resend timeout is at least half its age, up to about two token intervals.

## Measurements

`TestUnavailableReplicaSetReceivesBoundedPacketRateAndRecovers` sends 3,000 transfers a second from 397 nodes to three, which normally receive 4,055 packets a second together. Each fault lasts 8 s. The test does not model Raft, so a fault ends whatever the load is.

Packets that the three receive, in the worst second and in the eighth:

| Fault | Before | Bucket | Bucket and backoff |
|---|---|---|---|
| One silent | 5,001 / 4,484 | 4,927 / 3,189 | 4,927 / 3,142 |
| One leaderless | 13,852 / 9,047 | 6,124 / 3,613 | 6,124 / 3,652 |
| Three silent | 7,925 / 7,080 | 4,728 / 1,191 | 4,728 / 1,170 |
| Three leaderless | 30,709 / 18,816 | 7,393 / 2,509 | 7,393 / 2,513 |
| Three slow (250 packets a second each, the rest lost) | 16,563 / 15,360 | 6,966 / 3,349 | 6,966 / 3,297 |

Most of the messages were repeated withdrawals: 16,938 of 23,169 in the eighth second with three leaderless nodes. The bucket cuts those to 10,976, and the backoff to 6,099. The backoff saves messages, not packets. What the three send hardly changes, because a follower never answered a broadcast.

## Rejected settings

All with 2 ms for each node:

| Setting | Result |
|---|---|
| Backoff up to four intervals | Only 93% of transfers commit in the third second after the fault, instead of 99.9%. |
| 3 tokens, or 2 | The peak with three leaderless nodes is 9,436, or 8,251. |
| 1 token | That peak is 7,066, but a planned change of leader would get only one prompt broadcast. |

## Costs and what remains

- The peak is still up to 1.8 times the normal rate.
- On 400 nodes, a request that has used both tokens during an election finds the new leader up to 1 s later, unless the topology names it first. After a long outage, an old attempt can keep its intents for about 3 s more.
- A shard that was silent still costs each coordinator one attempt with the stage-last schedule.

## Real processes

48 local nodes with 1,440 shards took 3,000 payments a second, and two replicas of one set were frozen for about 30 s. The table has the transaction packets a
second that the other 45 nodes sent, in one run each. At this size a bucket gains a token every 120 ms, so it limits little.

| | Normal | 5 s after the freeze | 20 s after | Clients stopped | 3 s after the thaw |
|---|---|---|---|---|---|
| a993e70 | 9,417 | 13,015 | 15,084 | 4,759 | 0 |
| 7903ee0, which also has the load generator's backoff | 9,364 | 10,953 | 12,129 | 2,995 | 8 |

Both builds then completed a snapshot with the right total, so this run does not reproduce the collapse.

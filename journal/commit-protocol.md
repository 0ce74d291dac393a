# A commit in one round

## Problem

A transfer in 0.1 took three rounds of replication (prepare, decide, resolve), seven log entries, three more when its id expired, and
twelve messages. Tuning had not helped (transaction-latency.md). On 400 servers it collapsed below the required rate.

## Limits

| Per transfer on n other shards | 0.1 | Parallel | Linear | Least possible |
|---|---|---|---|---|
| Rounds before the reply | 3 | 1 | n + 1 | 1 |
| Messages before the reply | 4n | 4n | 2n | 2n, or n + 1 if reads could ask other shards |
| Entries that the reply waits for | 2n + 1 | n + 1 | n + 1 | n + 1 |

`TestRoundsAndPacketsBeforeTheReply` counts the first two rows. Prepare, commit and release of one intent take 0.4 to 0.6 µs in the state
machine when its data is in the CPU cache and storage is left out, with no allocation, beside 0 or 10,000 other intents on the key
(`BenchmarkPrepareAndResolve`, on a busy machine).

## Decisions

**One rule, several schedules.** An attempt is committed if and only if its staged record and all grants are applied. Each part has a
rank, and is requested once the lower ranks are granted. That one mechanism gives all five schedules. The linear one is a shortcut on top
of it: if a forward is lost, the coordinator sends the same request itself.

**The home's keys are an ordinary participant.** Merging them into the staged record saves an action, but then a waiting part delays the
claim on the id, and the home's outcome is visible before it may be logged.

**Watermarks are per coordinator node, and votes are released by name.**

| Option | Why not |
|---|---|
| A watermark per pair of shards that passes finalized attempts | 144 million pairs at 12,000 shards. One stuck attempt also keeps all later votes of its home. |
| Send each prepare once and store no watermark | Money would depend on the transport never duplicating a message. |
| One watermark per shard, by time | Every vote would have to live for seconds, and one fast clock bars everyone else. |

So a watermark can pass an attempt that is still staged. The answer "reclaimed" then counts as a refusal only after the home has confirmed
its leadership. I added this and the contended schedule to `commit.pml`, which still verifies (15 million states).

**Pipelined transfers name their predecessors, and withhold the staged record.** Staging at once would save up to one local round. But a
successor is then committed before its predecessor is sure to be, so a deadlocked predecessor could only get `TRYAGAIN`, and the debit
behind it would fail for good. I did not build that. The gap between the two rows with 512 in flight below bounds what it could gain.

**A contended key goes last and is written directly.** With intents, each debit that the balance does not clearly cover costs a round.
I considered failing such a debit at once, ordered before the pending credits. That is not strictly serializable. Without intents there is
nothing to wait for, so a coordinator that has seen a wait on a slot puts that slot last for five seconds, or for a minute if it is busy.

**Deadlock is broken by timeouts of 2 or 3 ticks**, and after two of them the transaction goes in ascending order. Priorities would need
synchronized clocks, and on a hot key arrivals are inverted all the time. A direct write to its only contended key waits 12 or 24 ticks.

**Ids are retired by bucket, after a check of all shards.** A participant can acknowledge a commit from memory, crash, and stay away for
longer than the retention. So a node asks every shard for its oldest vote before it drops a bucket. That replaces a scan and three
entries per id. It costs up to a quarter more ids, and five lookups for a new one.

## Figures

Three nodes and 90 shards on a quiet 32-core machine, 697fce8 and e5f93ee alternately, 4 s each. The new build also takes recovery points.

    stillpoint bench --dir D --chains 0 --warmup 1s --duration 4s --workload ledger --opening-balance 1000000 ...

| Load | 0.1 | New | Goal |
|---|---|---|---|
| 2,000/s: p99 in ms | 7.6; 7.5; 7.7 | 4.7; 4.6; 4.5 | |
| Its ratio to a SET's | 4.1; 4.7; 3.9 | 2.1; 2.1; 2.0 (a SET's p99 rose from 1.8 to 2.2 ms) | 2 |
| 8,000/s, 30% on one merchant: p99 | 14.2; 13.6; 13.1 | 8.3; 8.9; 8.2 | |
| The same with balances of 300 | 753; 1,782; 348 | 9.3; 9.6; 12.3 | 1.5 times the row above |
| 512 in flight, thousands a second | 31.4; 34.3; 36.8 | 46.0; 42.0; 43.0 | 110 |
| Its p99 | 24.0; 22.5; 21.4 | 19.1; 21.5; 20.4 | 12 |
| The same without a merchant, 200,000 accounts | 28.6; 33.7; 37.4 | 55.3; 52.4; 53.1 | |
| 8,192 in flight, thousands a second | 109; 116; 128 | 106; 106; 114 | 400 |
| Per CPU-second | 5,280; 5,320; 5,550 | 6,430; 6,030; 6,370 | 18,000 |

Latency halved, and the nearly empty account no longer matters. **The throughput goals are missed by far, and the peak is slightly lower.**
I had expected fewer rounds to mean much less work. But a vote is still visited three times, milliseconds apart, and each visit misses the
CPU cache: apply takes about 24 µs per transfer and replica, and no function has over a tenth of it. At the peak, the one goroutine of
`txn.Core` is 80 to 92% busy. Splitting it by home shard is the next step; at this cost per transfer, 32 cores would then allow about 170,000.
Pooling intents and locks removed the machine's allocations; I did not measure that change by itself on an idle machine.
A later comparison of e5f93ee and de2efea, on a noisier host, gave 111; 112; 102 and 107; 95; 100 thousand a second with 8,192 in flight.
Offered 200,000 a second with `--timeout 1s`, de2efea served 112; 98; 98.

24 four-core servers, 720 shards, the payment load at 30,000/s from four generators, 4d76343, one run each:

| | p50, ms | p99 quiet | p99 in the barrier window | TCP segments/s per server, tunnel included |
|---|---|---|---|---|
| `transferfloor` | 18 | 38 | 44 | 36,000 |
| Parallel | 31 | 103 | 71 | 39,000 |
| Linear | 36 | 92 | 98 | 28,000 |

Linear sends 29% fewer segments. The latencies of these runs do not separate the two. It is used from 16 nodes on, because the floor's
runs on 100 servers showed latency rising steeply with packets. That threshold itself is not measured.

## What went wrong

- **An acknowledgement by watermark.** "No vote, and below the watermark" looked like proof of a released vote. But the watermark can pass
  a waiter, which then still gets its vote. The simulator found the harmless half: aborted waiters stayed queued.
- **A former leader reported its waiters' results.** That was meant to give a definite reply after a hand-over. A follower can apply an
  entry before the leader does, so a read-only transaction saw a write on one shard that the other did not have yet. Now the first
  command of a term refuses all older waiters.
- **A view checked its index before taking the mutex.** Once reads ran on their own goroutines, one in about 100,000 missed a commit in
  between, and returned half of it. The black-box check found this. The simulator cannot, because its reads are atomic.
- **Evidence stayed in memory** when a cancellation resumed a direct write, so a restarted replica differed.
- **Limits per shard do not add up to a limit per node.** With 500 shards a node, an overload timed out everything. `admission.go` bounds the node.
- **Three restarts made a transaction wait for all predecessors.** A backlog on one connection then took a round per transfer, and
  replies came after 22 s. Restarts now shorten the chain of undecided transactions, down to 64.
- **One slow node stalled 100 servers.** Its intents on a hot account near zero made the debits time out. They retried in ascending
  order, which put more intents on that account. Such debits now keep waiting, and keep their direct write.
- **The home of a hot account was refused at normal load.** Its write limit fell because of delays that other nodes caused. The limits
  now apply to transactions only when a node has 1,024 in progress.
- **Successors gave up on a predecessor whose shard was only slow.** The wait now follows the slowest recent grant. With 40 ms of link delay
  on one of 8 local nodes and `bench --workload payment --rate 4000 --hot-fraction 0.5`, p99 went from 4.0 and 7.4 s to 0.5, 0.8 and 1.1 s, on a busy machine.
- **A salvage copy lost acknowledged transfers** whose other grant was on the lost shard. A missing vote there now counts as a grant. I
  first treated a missing record alike, which put refused transfers into the copy.

## The price

An attempt cannot be aborted without a refusal, so a participant without a majority keeps its other keys locked. 0.1 could abort alone.
Only attempts already in flight are affected: later ones are refused, or stage their record last.

## Schedules and reads in 0.3

An attempt is committed if and only if its staged record and every grant are applied. That holds for every order of the votes:

| Schedule | Used | Order |
|---|---|---|
| `parallel` | By default | All at once, in one round of replication |
| `linear` | For up to three shards, in clusters of 16 or more nodes | The last shard writes without an intent, after the others have voted. That takes two rounds, and about half the messages. |
| `contended_last` | When transactions have recently waited for one of the keys | That key's shard votes last and writes without an intent, so its guards are decided on arrival. |
| `ascending` | After repeated waits | One shard at a time, which rules out deadlock |
| `stage_last` | When a shard has left requests unanswered, and no key of another shard is contended | The record is staged after all grants, so the attempt can still be given up. |

A shard learns of a commit late, so a plain read asks the other shards for the outcome where it could otherwise be wrong:

| Situation | Why |
|---|---|
| The shard has changed its leader since the transaction locked the key | The former leader may have acknowledged it. |
| A barrier has held since then | A cut may have it. |
| Another transaction has committed on the key since then, or the read covers several keys, as `MGET` and `PREFIXSCAN` do | A write that the read shows may depend on it. |

`SCAN`, `CLUSTERSCAN` and `DBSIZE` ask only in the first case. No barrier delays the answer, and followers give it for a frozen leader.

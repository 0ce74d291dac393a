# Reads beside a frozen node

## Problem

The fixes of [bug 10](bugs/010-read-shows-dependent-transaction.md) and [bug 11](bugs/011-get-behind-snapshot.md) made a plain read ask the other
shards of a pending transaction for its outcome. If one of their leaders was frozen, a `GET` on a healthy shard waited 400 ms and was then refused. That breaks P4.

Nearly all such intents belong to attempts that started *after* the freeze, in the 200 ms before the node is suspected. They cannot have committed,
but only the frozen leader was allowed to say so.

## Options

| Option | Verdict |
|---|---|
| Resolve an intent only after all its shards know the outcome, so that nothing can depend on an unknown commit | It rules out direct writes, which hot accounts and large clusters need. |
| Send the outcomes that a transaction depends on along with it | The set is transitive, and has about 1,000 elements on a hot key. A watermark in its place stops at the frozen node and spreads to all. |
| Show a later commit only once the earlier intents of its key are decided | One frozen node would stop all payments of a hot account. |
| **The coordinator answers alone** if the attempt has no direct write and no barrier has held since the grant | Chosen. Nobody else can have shown that commit. It also saves a round trip. |
| **A majority of followers reports that the request is in neither their state nor their log** | Chosen. It proves what the leader's "no vote" proves, so it covers cuts and direct writes. |

The first three were not built. Followers report no vote that exists, because one can apply an entry before its leader shows it.

## The case that cannot be answered

`models/transactions/straggler.pml` has two pairs of runs that no running node can tell apart:

| Frozen node | First run | Second run |
|---|---|---|
| The leader of a direct write that its followers have logged | It has applied the write, and a later transaction may depend on it. | It has not applied it. |
| The coordinator, after all other shards have granted | It has committed and shown that on its own shards. | Its staged record is not applied. |

The old value is wrong in each first run, and the new one in each second. So such a read is refused. That needs an attempt within one round of replication
of the freeze, on a key that then gets another commit or a barrier, and it ends with the failover.

The prober now owns the only timeout: four ticks, which is 60 to 80 ms. A fixed timeout would bring back [bug 307](bugs/307-hot-key-reads-starve.md) on a slow
network, so it extends to eight quorum checks of the reader's own shard. An average of earlier probes would have been raised by the straggler itself.
Halfway through, the node probes all its intents, so a pipeline waits once. This replaced the outage state of `kv` and its bound for each submission.

## Figures

2,000 operations a second in an open loop, 15% of them guarded transfers, on 10,000 zipfian accounts and six shards a node. One node gets SIGSTOP for 2 s,
with a snapshot in every second freeze. The `GET`s on the other nodes during those 2 s count. All processes share four cores of a busy machine.

| Nodes | Build | Freezes | `GET`s | Over 100 ms | Refused | Freezes with a refusal | Slowest, ms |
|---|---|---|---|---|---|---|---|
| 5 | Before | 10 | 26,822 | 652 | 1,663 | 10 | 423 |
| 5 | After | 30 | 81,450 | 0 | 318 | 3 | 83 |
| 16, linear | Before | 13 | 41,316 | 658 | 1,317 | 12 | 442 |
| 16, linear | After | 26 | 83,283 | 87 | 23 | 1 | 175 |

The 87 slow reads were in one freeze, in a series that shared its cores with a compilation and tests. The other series' slowest took 88 ms.
The two rules were not measured apart.

The simulator reaches the followers' answer about 2,800 times in its default seeds, but does not notice a follower that ignores its log. txn
`TestReadBesideAFrozenParticipant` does.

## A home that is only late

The timeout follows the reader's own shard, so it does not grow if only the home is saturated. A read of a hot key succeeds while the home's queue takes 60 ms, and is refused at 100 ms
(txn `TestKnownIssueReadOfAHotKeyIsRefusedBesideADelayedHome`). A longer timeout ends that, and breaks P4 beside a frozen node, so it stays.

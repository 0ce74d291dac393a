# Reads beside a late leader

## Problem

When [followers stand in](stand-in-barrier.md) for a leader, it takes its mark after the cut's instant, and applies entries until then. A read takes its view first
and checks the quorum afterwards, so that a write behind it in a pipeline need not wait. A read that starts after the instant can therefore lack a write of the cut.
Its quorum check needs a tagged reply, so it cannot end before the hold begins. That is the signal: the count of holds differs before the view and after the check.

The design said to take the view again, and to keep the old one if a later write of the connection is within the mark. Extending the model showed that this is not enough.

| Hole | Mutant in `models/barrier` | Fix |
|---|---|---|
| After a "cut" tag the gate opens at once, so the second view can show a later write of the connection that is *beyond* the mark | `BUG_VIEW_AFTER_LATER_WRITE` | Below |
| A participant says "no vote", and then applies that vote within its mark | `BUG_NO_VOTE_RECHECK` | It looks again after its quorum check |
| The same for the coordinator's staged record | `BUG_NO_STAGED_RECHECK` | The same |
| Three of four followers lack a vote, and the late leader then commits it through one that has not confirmed | `BUG_FOLLOWER_MAJORITY` | All followers must answer. With three replicas nothing changes. |
| The shard has applied nothing since the view, but the cut has an intent that the view omitted | `BUG_VIEW_WITHOUT_INTENTS` | A view with an intent is always repeated |
| A leader forgets a restarted follower on a PREPARE that arrives after the cut | `BUG_LATE_PREPARE` | It keeps the highest log sequence for ever |

## Options for a read that has successors

| Option | Verdict |
|---|---|
| Refuse it | The prototype did. A cut must refuse nothing. |
| Read a state that is frozen at the mark | If a probe finds a commit, the read needs a newer state, and nothing says whether that commit is in the cut. |
| Stop the shard's apply until such reads have finished | A probe of a stalled home would delay all its writes by up to 100 ms. |
| Make a write wait for the earlier reads of its key | Every pipeline pays a round trip and the tracking of its reads, for an event that is rare. |
| **Keep the old view, and let no follower stand in for that node in that attempt** | Chosen. The reply is linearizable, nothing waits, and a leader that confirmed in time pays nothing. |

Only the last was built. It also covers a second view whose probe times out, or whose values have outgrown their memory. Its cost is an abort, so the question is how often a view is kept.
Three nodes shared three cores, and the leader was paused for 50 to 100 ms in every snapshot:

| Load | Rule | Snapshots | Attempts | Kept views |
|---|---|---|---|---|
| One client pipelines `GET k`, `SET k` | Any later write in the slot keeps the view | 150 | 202 | 61 |
| The same | Only one of its key does, and a view that is the mark needs no second one | 60 | 63 | 5 |
| `bench`, payments at 2,000 a second | Only a write of its key | 30 | 30 | 0 |
| `bench`, 10,000 a second, half reads, uniform | The same | 30 | 30 | 0 |
| The same, Zipfian | The same | 30 | 31 | 2 |

The first guess was that such pipelines are too rare to matter. One such client aborted a third of the first attempts, because its own `SET` counted even if nothing else had changed.
A client that pipelines several reads of a key that changes between the view and the mark still causes an abort. It could take the reply of the later read instead; that was not built.

## Cost of a GET

Pipelined `GET`s at the peak of three servers on two cores, while other work loaded the machine:

| Version | Runs of each | Reads a second, relative to the code before |
|---|---|---|
| An atomic increment for each read, and a copy of its key in a buffer of the request | 6 | 0.89 to 0.99 in the pairs, and 0.96 at the median. The profile showed about 4%. |
| One increment for each submission, and copies in a shared chunk | 8 | 1.07 at the median, but single runs differ by a factor of two. The profile still shows 2% for the copy, and up to 2.6% for the decrement. |

The second comparison cannot resolve a few percent.

## Checks

`history.CheckReads` narrows the interval of a snapshot's instant by each read that is older or newer than the snapshot. Without the second view:

| Schedule | Wrong snapshots found |
|---|---|
| Real processes, SIGSTOP aimed between PREPARE and ACQUIRE | 5 of 80 |
| The same, but every other snapshot delays the leader's inbound links instead | 19 of 40, by `GET`, `MGET`, `PREFIXSCAN`, `TXN` and `TXNSTATUS` |
| Simulator, random faults | 0 of 160 seeds |
| Simulator, delayed links and transactions of at most two shards | 4 of 16 seeds |

Stalls at random times hardly reach the case: 40 snapshots repeated 12 views. After a pause, the queued acknowledgements and the tag are only microseconds apart.
A delayed link keeps them apart for most of the stall.

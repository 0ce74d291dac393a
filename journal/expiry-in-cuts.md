# Overdue keys in a cut

## Problem

Fault runs on 64 and 100 servers failed the checker: journal keys were still in a cut 0.5 to 4.2 s after their expiry
([payment-load-at-scale.md](payment-load-at-scale.md)). A cut judged expiry by each shard's replicated clock. That clock is the time at
which the last applied entry was *proposed*, so it lags by the shard's commit latency, and by up to twice that between two rounds of expiry.

Three local nodes whose log appends take 700 ms reproduce it: keys were present 1.4 and 2.2 s after their time, in two of two runs. That
confirms the mechanism. The reports of the large runs do not name the shards, so it is not proven that nothing else contributed there.

## What must hold

1. A key that a client has seen as expired is in no later cut. The replicated clock gives that.
2. A key that a client reads or extends after a cut is in that cut. Two things can do so after the key's time: an entry that was proposed
   earlier and is still in flight, such as a `PERSIST`, and a read during a barrier, which may not wait for the log.
3. A minority of wrong clocks expires nothing, and a slow shard does not prevent snapshots (P8).

## Options

| Option | Result |
|---|---|
| Judge by `cut_time` | The coordinator's clock alone would delete keys, and it breaks rule 2. |
| Judge by the leader's quorum time at the pin | Breaks rule 2: the cut loses a hold that an entry in flight then captures. |
| Give each entry its time at apply | Replicas would differ. |
| Delay or abort the cut until every clock is current | Simple, but a shard whose commits always take over 400 ms would stop all snapshots, and recovery points would pause in just the faults that they are for. |
| Loosen the checker | The documents allowed late expiry, but without any bound. |
| **Log the time after the cut, and lower it to what commands have used** | Chosen. Only this one was built. |

Just before its gate closes, a leader with a key that is over 200 ms past due takes the quorum time T, and proposes it. Until that entry is
applied in the same term, it records the earliest expiry time of any value that a read, a scan or a command uses, or that an intent keeps
alive. The cut's clock is T, or just below that expiry time. No client can see a key up to that clock again, on this leader or a later one, so
its expiry is linearized at the cut. The clock goes into the shard's entry of the shard table. Rewriting the header record instead would
have needed a piece with an empty range for a shard that has applied nothing since the last cut.

The export waits for the entry, not the barrier. If the leader is deposed first, or needs over 10 s, the attempt fails and is repeated. A shard that
keeps up pays nothing.

A key that is in use holds back the clock of its whole shard for that one cut, as do `SCAN` and `DBSIZE`. A list of excepted keys would avoid
that, but it has no bound, and a shard's keys would no longer expire in order.

`TestCutOfASlowShardHasNoOverdueKey` and `TestCutClockPassesOnlyKeysThatNoClientSeesAgain` cover the two directions.

## Under load

Three nodes and six shards, `bench --workload payment --rate 300 --journal-ttl 1s --snapshots 8`, one run each:

| Fault | Violations without the change; with it | Failed payments |
|---|---|---|
| Every entry that advances the clock takes 700 ms to apply | 1; 0 | 1; 443 |
| Only those that delete keys do, and half of the journal keys expire | 18; 0 | 0; 0 |

In the first row the fault also hits the added entry, so that a stall doubles and passes the timeout of a transaction. The second row separates that.

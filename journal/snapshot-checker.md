# Checking snapshots at full load, without clocks

## Problem

The latency of a snapshot counts only if the snapshot is right, so the run that is timed must also be checked. The
largest run has about 50 generators, 1.5 M writes/s and 30 snapshots, on machines whose clocks differ by tens of
milliseconds. A barrier lasts 1 to 20 ms, so a check that compares times of different machines would see nothing.

## The check

A snapshot is one instant T if T follows the send of every write that it holds, and precedes the acknowledgement of
every write that it lacks. "Lacks" needs care: a write is missing only if its key is absent, or holds the value of a
write that ended before this one was sent. So the check is one maximum, one minimum and a comparison, in one pass over
the history. The request and the response bound T too, which gives P2.

A write that was sent twice has no end: its first send may be applied after a later write to the same key. It still has
an acknowledgement. Treating the two alike gives false violations in one direction and misses lost writes in the other.

## Options for several generators

These were compared by arithmetic, for 10 M keys of 224 bytes and a 60 s run; only the last was built.

| Option | Cost per instance | Why not |
|---|---|---|
| Send all histories to one checker | 2.9 GB of history and 67 GB of snapshots on one machine | Needs a common clock |
| Each instance reads its own key prefix | Close to all 67 GB | Keys sort by slot first, so a prefix touches a block in every slot |
| Shared keys, each instance checks its own values | 1.3 GB | 98% of the keys hold another instance's value, which says nothing about order |
| **Own keys; read by slot range; send each owner the sequence numbers found** | 1.3 GB read, about 1 MB received per snapshot | Chosen |

Values make the last one possible. Each starts with (run, instance, sequence), and the rest is a pseudo-random function
of that, the key and the length. The reader verifies every byte with no history, and passes on four bytes.

What it gives up: an order between writes of two instances is never checked. Each instance writes to all shards,
so a skew between two shards is visible to every one of them. Separate keys also divide the hottest key by the instance
count; `--group-size 1` puts equal ranks in one slot for runs that need the skew.

The request is ordered against each history by a message barrier before it and a broadcast after it. Clock offsets are
estimated only for the latency windows: between instances from the earliest of 16 messages, and to the coordinator from
the fact that each attempt lies between its request and its response, intersected over all snapshots. A midpoint estimate
would be wrong by half of any time for which a request waits before its attempt starts.

## Evidence that it can fail

- Servers built with `-tags nobarrier` give P6 violations (`TestCheckerFailsWithoutTheBarrier`).
- A transfer sent as two writes gives P7 violations in snapshots, and none in the live cluster afterwards
  (`TestLedgerCheckFailsWhenATransferIsTwoWrites`).
- On a model store, 200 of 200 true instants pass, and 200 of 200 cuts that are skewed between two halves of the keys fail.

## Mistakes

- The report held a pointer to the local history. One instance never encodes its report, so only a run with two found that it
  could not be sent.
- At first an instance noticed that another had died only at the next exchange, which can be minutes away.

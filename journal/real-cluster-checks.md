# Fault checks repeated on real processes

These behaviors had been tested only on a model, a simulated clock or an earlier build. The machine was overloaded unless
a row says otherwise.

| Check | Result |
|---|---|
| Three 0.1 nodes are killed, and two restart as 0.2 | Both sides log the two protocol versions. The 0.1 node answers `TRYAGAIN`, and its `node dump` is unchanged. The majority takes 300 writes. The cluster is healthy 0.3 s after the last upgrade, and returns every key with another node stopped. |
| The same, with one node upgraded | The 0.1 majority serves. The cluster is healthy 1.1 s after the last upgrade, with every key. The first run failed through a fault of the check, which expected an unchanged dump from nodes that had taken writes. |
| A member freezes for 2 s at the barrier, beside transfers and plain INCRBYs on their keys | The slowest INCRBY took 88 ms in both runs on an idle machine, with 9 and 10 refusals. At a load average of over 400: 90, 92, 167, 357 and 494 ms. Every total was exact. |
| Four nodes, one with 500 MiB of disk and three with 1,500, receive 800 MB in 120 s | The small node went from 24 replicas to 9, starting at 111 MiB free. In samples 3 s apart it had at least 94 MiB free, against a reserve of 50. Every import succeeded. One run. |
| A node has no free inodes | `status --check` fails after 0.5 s and names the cause, and `/readyz` gives 503. The cluster is healthy 10 s after inodes return, with the 80 MB written meanwhile. |
| Six bursts of 5,000 TLS logins on a 2-core node, with snapshots and 3,750 transfers/s | No election and no aborted snapshot. The worst transfer p99 of one second was 99 ms on an idle machine. With the cores shared at a load average of 150 it was 316 ms, above the goal of 250. |
| `demo` on two cores with two busy loops | 12 of 12 runs succeeded, in 20 to 24 s. |

`TestPlainWriteIsAnsweredWhileAMemberIsFrozenAtTheBarrier` first used transfers between two shards, and most runs refused no
INCRBY. More clients did not help. The likely reason is that the last shard of a linear commit holds no intent. With three
shards, every run had refusals.

## Errors between nodes

`RemoteError` matched an error without a code by its text. Reading the callers showed that each error that they expect from a
peer already has a code. Text matching could only make a peer's `ErrCorrupt` or timeout pass for the caller's own, or
confuse two errors with the text "not found". It was removed, instead of giving every error a code.

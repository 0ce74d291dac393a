# Compatibility with stock clients and Valkey

**Problem.** The clients' requirements had been read from their source, and Valkey's error texts from memory. Neither had been run.

## Slot map

12,000 ranges with three replicas each would be about 3.1 MB per `CLUSTER SLOTS` (computed). Listing leaders only and merging adjacent shards
gives 39 kB at 400 nodes (`NODES` 42 kB, `SHARDS` 106 kB). That figure uses a generated layout with one range per node; each further range adds about
100 bytes, so 300 kB allows about seven per node. The encoding is cached until an owner or the topology version changes.

A shard without a leader must still be listed, because redis-py rejects a map with gaps. It is given to a live replica, which can wait for the election.

## What the differential test found

Seeded pipelines on two connections (RESP2 and RESP3) against Valkey 9.1.0. After these changes, seeds 1 to 6 matched on 296,711 replies.

| Difference | Resolution |
|---|---|
| `EXEC` after a queueing error and with keys of two slots: I answered `CROSSSLOT`, Valkey `EXECABORT` | Fixed |
| `SELECT` beyond 32 bits has its own error text | Fixed |
| An unknown command's quoted arguments end at a NUL byte | Fixed |
| Valkey accepts a client name that starts with NUL, because it checks a C string | Not copied; the generator has no such name |
| `WATCH` in one slot and `EXEC` in another works in Valkey | Not possible across shards. Later matched within one shard ([defaults-review.md](defaults-review.md)). |

It found no difference in stored state. `DELEX` is not in Valkey 9.1, so it is not compared.

## What the client scenario found

- go-redis, valkey-go, redis-py 7.4, ioredis and valkey-cli finished 20 rounds within 0.8 to 3.9 s of a leader's kill, on a loaded machine. go-redis
  was slowest in both runs, because it keeps dialing the dead node.
- Debian's redis-py 4.3.4 never finished a round after the kill. The cause is in the client ([defaults-review.md](defaults-review.md)); the test uses 7.4.
- A fresh cluster was reported ready while one node's leaderships were still elsewhere, and valkey-benchmark exited when they moved back. `init` now
  waits for the preferred leaders.
- valkey-benchmark spins forever if a server dies during a run: in four of four hangs its other connections had no pending data, and the hang was in the
  round of the kill. The scenario gives each of its rounds 15 s, and such a round is repeated only after the kill. Its workload was cut to SET, GET and TXN
  and to fewer rounds, because the test took almost two minutes; that weakened a failing test, and was later undone. One earlier run stalled nine rounds after the kill. I did not capture its
  state and could not reproduce it, in later runs or with a node drain under the tool, so its cause is unknown. [defaults-review.md](defaults-review.md) has a later reproduction.

## Import

1,000,000 records of 110 bytes load in 6.1 s into three local nodes; parsing alone takes 4.9 s, so `encoding/json` is the limit. Batches run one at a
time and keep only the last record of a key, so retries cannot reorder a key's writes. `encoding/json` silently turns invalid UTF-8 and unpaired surrogates
into U+FFFD, so both are rejected first. Of 48 generated spellings of a sample file, one reasonable form was refused (`+0100` as a zone) and is now accepted.
The other refusals were not JSON Lines or had wrong fields. Values with other spacing or normalization are stored as they are, on purpose.

## The independent snapshot reader

`tools/read_snapshot.py` was written from docs/snapshot-format.md without reading the Go code of the format. It matched both digest examples and a live series
on its first run, and again after shard tables became incremental. The test requires committed and uncommitted intents in the series; a run of six snapshots had
151 and 186. The encrypted path was checked once by hand with `age`, and is not in the test.

## Latency by window

The barrier window begins 125 ms before the barrier, so a label chosen when a write completes would put half of the window into `quiet`. Writes are counted in
5 ms intervals by arrival time, and the intervals get their label two seconds later. The console merges the per-second histograms of at most 16 nodes, so that an open
page does not cause all-to-all traffic.

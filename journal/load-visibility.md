# Showing the load

## Problem

With 8,000 writes a second on one key, the console named nothing. Scans and users appeared nowhere, and `INFO` lacked what Redis monitoring tools read.

## Decisions

| Figure | Source | Why not otherwise |
|---|---|---|
| Nodes and shards | The reports that placement uses | They need no call, and any user may see them. |
| Keys, scan patterns and users | The sample of `hot-keys`, whose cost grows with the logarithm of the load | Exact counts need a shared map on each command. A long page of a scan is sampled more often, or writes would hide it. |
| Command statistics | Counted by each connection's writer, and added once for each socket read | An atomic update for each command would contend between cores. |
| Keyspace | A paced background scan of up to 256 MiB of whole shards, scaled by size, for at most 2% of the time | A `SET` does not read its key, so no count is kept, and `DBSIZE` of a billion keys takes minutes. Counts of sstable entries include ids and old versions. |

The keys need a call to every node, so the console polls them less often in a large cluster, and each node then lists fewer.
`INFO` has no `expired_keys`, and counts every error reply under `failed_calls`.

## Cost

`BenchmarkCommand` has no replication or storage. With 256 commands in flight, five alternating runs gave 668 ns a `SET` before (585 to 744) and 683 ns after (638 to 703).
A `TXN` took 2,355 ns (2,239 to 2,776) and 2,304 ns (2,077 to 2,772).

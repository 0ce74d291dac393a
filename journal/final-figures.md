# Final figures

Unless stated otherwise: an otherwise idle machine with 32 AMD EPYC vCPUs and one virtual disk, shared by all servers and the
generator; 3 replicas; default settings; 24-byte keys and 200-byte incompressible values, zipfian 0.99 over 1 M keys. Cells are
the median [range] of three runs, and a cell without a range is one run. The command is `go run ./benchmarks PATTERN`.

## Peers (`^peers/`, commit c264aa9)

Valkey 9.1.0 and etcd 3.7.4, under the same generator, alternately. Stillpoint has 3 nodes and 90 shards. Valkey has its best
measured process count ([load-generator.md](load-generator.md)) and holds everything in memory. Stillpoint's settings were not searched.

| Figure | Stillpoint | Valkey, `WAITAOF 1 1` | etcd | Goal |
|---|---|---|---|---|
| Peak writes/s, pipelined (65,536 outstanding; etcd 2,048) | 1,320,000 [1,260,000-1,377,000] | 923,000 [820,000-1,064,000] | 23,100 [22,500-25,400] | 2 times Valkey: **missed**, 1.43 |
| p99 at that peak, ms | 121 [119-127] | 282 [236-354] | 153 [147-154] | |
| Writes per server CPU-second at that peak | 119,600 [118,500-129,800] | 73,000 [59,300-79,200] | 3,090 [2,990-3,290] | At least Valkey's: met, 1.64 |
| Peak writes/s, one per connection, 768 outstanding | 163,000 [148,000-169,000] | 72,700 [71,300-81,500] | | 2 times Valkey: met, 2.24 |
| The same, 3,072 outstanding | 289,000 [277,000-313,000] | 118,000 [115,000-122,000] | | met, 2.46 |
| Quiet p99 at 10,000 writes/s on 3.5 M keys, ms | 2.35 [2.21-2.40] | 5.99 [5.51-6.80] | 43.8 [39.4-51.3] | |
| p99 during a full snapshot, ms | 3.43 [3.30-3.77] | 11.0 [9.8-11.8] | 269 [207-368] | A fifth of Valkey's: **missed**, 0.31 |
| Slowest write during it, ms | 8.2 [6.9-9.4] | 19.2 [19.2-19.5] | 294 [237-399] | |
| Duration of the snapshot, s | 8.3 [5.0-9.3] | 2.5 [2.5-2.6] | 3.5 [3.4-3.6] | |

With 262,144 outstanding writes Valkey reached 1,049,000/s, at a p99 of 1.6 s. Its best efficiency, with 3 primaries, was
90,700 writes per CPU-second. Stillpoint's full snapshot raises p99 to 1.4 to 1.6 times quiet on this 3-node cluster.

## Failover (`failures/failover`, commit a3c5dbf)

6 nodes and 180 shards, on a busy machine (load average about 50), with no other client load. The time runs from the fault until
the last of the node's shards has acknowledged a write that was sent directly to its followers.

| Fault | Any node, ms | The coordinator, ms | Goal |
|---|---|---|---|
| SIGKILL | 44 [39-45] | 51 [33-53] | 500: met |
| SIGSTOP | 969 [868-1,015] | 892 [873-1,006] | 1,500: met |
| Partition | 918 [802-1,109] | 982 [962-1,024] | 1,500: met |

## Fault suite (`go test ./test/faults -timeout 0 -seed 0 FLAGS`)

All of these passed, with no violation. Every snapshot was checked, the ledger included. They ran on 8-core machines, except the
second. [fault-suite.md](fault-suite.md) lists the six runs that failed, none of them on data.

| Commit | Flags | Minutes | Faults | Snapshots | Attempts | Transfers | Key operations | Restores |
|---|---|---|---|---|---|---|---|---|
| f4ddfec | `-duration 1h` (16 kinds of fault) | 60 | 1,472 | 2,134 | 2,449 | 405,467 | 1,006,313 | 92 |
| 0aae9d1 | `-secure -duration 10m` (16 kinds) | 11 | 240 | 344 | 405 | 59,559 | 156,270 | 15 |
| 34676e4 | `-secure -snapshots 1000` (21 kinds) | 30 | 693 | 1,018 | 1,200 | 199,981 | 490,362 | 33 |
| d8c6898 | `-nodes 9 -shards 90 -duration 8m` | 9 | 168 | 268 | 325 | 55,618 | 144,005 | 8 |
| d8c6898 | `-operation-delay 5ms -duration 8m` | 9 | 210 | 274 | 342 | 105,509 | 369,734 | 10 |

"Snapshots" counts the COMPLETE ones. About 2% of requests ended without one, each either limited to one attempt or made while a
majority was lost. Key operations include each snapshot's reads of the 32 keys.

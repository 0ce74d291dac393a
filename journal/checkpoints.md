# Restore from checkpoints

The problem: going back two minutes read and staged all data, 34 minutes or more at 30 TB. The floor is the changes since a local copy:
ten minutes of them are about 1 GB a node.

## Where the linked files go

| Option | Result |
|---|---|
| Ingest the linked sstables into the one database | Pebble refuses their sequence numbers, and their key prefixes are those of the live replicas. |
| Ingest them as external files with a synthetic prefix | It needs remote storage, and our point reads skip virtual sstables. Not built. |
| One database for each generation, and one for the system group | Released directories would have to be split, and could not roll back. Not built. |
| **The root database as before, and one more for a cloned generation** | Nothing to convert. A keyspace carries its database's number, so the flusher, sizes and damage tracking stay engine-wide. |

A clone is private until one marker is removed, so after a crash it is whole or absent. Concurrent drops share an ingestion, and a deleted
keyspace is excised once no older snapshot is open. That removes its deletion marker and its tombstone file, which used to stay until a restart.

The replaced database is not kept for the undo. The last checkpoint of its generation serves, by the same code as any other restore.

## When a checkpoint is taken

Every 10 minutes is right at 225 GB, but after an import it would leave all data to the increments. So changes of 1% of the data also make one
due, at most every 15 s, or when writes pause. Each costs one paced flush after a random delay that grows with the node count.
Each replica reads its own increments. One reader for each shard would save two thirds of the bytes, and is not built.

## Which checkpoints belong to a cut

An index and a term do not suffice, because a rollback of all disks reuses both. The cut must be in the sequence that the catalog has published,
the checkpoint's process must have started before it by attempt number, and no `shard recover` may lie between their terms. No clock decides this.

A base has no tombstones. For a shard with a base after the checkpoint, the chain of the last recovery point before that base is used. Without such
a point, as for the first full copy under load, the shard is staged from the repository.

## Staged transaction records

A record can be staged in the checkpoint, absent from the increments, and committed by grants elsewhere.

| Option | Result |
|---|---|
| A stored index of staged ids | Two more writes for each transfer. Not built. |
| Each node reads the votes of all shards | It opens every piece of 12,000 chains on each node. Not built. |
| **The first replica lists its granted ids, and the coordinator routes them** | One more round of the existing calls. |

That misses a staged record which no shard has granted. It would have blocked its id for ever, so a staged record of an earlier generation now counts as absent.

## The phases

Single runs on four shared cores. "Fenced" is the time from the fence to the switch.

| Change | 4 nodes, 200 MB, payments | 50 nodes, 1,500 shards, idle |
|---|---|---|
| Checkpoints alone | 1.4 to 3.2 s fenced | 2.4 to 2.5 s fenced |
| No recovery point starts just before the fence; a fenced export is neither staggered nor paced | 1.4 to 2.3 s | |
| The stored chains are checked before the fence | 0.04 to 0.08 s | 0.2 to 0.5 s |

The first guess for four nodes was the pacer, and was wrong. The safety snapshot read its whole chains for up to 3 s before it was decided. That check now reads
for about a second, before the fence, so it covers less of a small repository than it did. The scrub covers the rest.

The first placement spread every replica without a checkpoint over all nodes. With 62% of them missing, 50 nodes all became Raft peers, logged 2,218 lost
peers, and took 3.4 to 6.7 s to start the shards. A run with 400 processes lost its coordinator. Now only a few are spread: 2 lost peers, and 1.5 to 1.7 s.

## Results

`benchmarks` scenarios `restore/in-place` and `restore/payments-with*`: 3 nodes, 90 shards, 3,750 transfers a second, four shared cores. Single runs.

| Data | Restore | Undo | Clients refused | Read, of one copy |
|---|---|---|---|---|
| 0.15 GB | 3.0 s | 2.7 s | 0.8 s | 8.8% |
| 1.5 GB | 2.4 s | 2.3 s | 0.6 s | 0.7% |
| 0.5 GB, S3 with 50 ms | 12.9 s | 9.1 s | 2.8 s | 2.8% |

Misses:

- The S3 run exceeds 10 s. Increments are read piece by piece; reading whole packs is the next step.
- 400 idle processes with 12,000 shards on 32 cores took 19.5 s: 7.4 s to stage, 1.5 s fenced, and 8.7 s to start the new groups. A second restore directly after it
  exceeded 25 s. The start is not profiled. The erasure of the old replicas runs beside it. Delaying that by 4 s started 50 nodes in 1.1 to 1.4 s
  instead of 1.5 to 1.7 s, in one run. It is not kept, because it was not tried with 400.
- On 0.3 GB, where checkpoints are most frequent, the write p99 was 24, 69 and 32 ms with them, and 20, 21 and 31 ms without. They cost 1 to 3.5% of CPU.
- A node of 30 GB and a dense node are not measured.

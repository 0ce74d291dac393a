# Cuts after a restore

A restore started every chain anew, so no recovery point existed until all data was uploaded again: over 11 minutes at 75 GB and 110 MB/s a node.

| Option | Outcome |
|---|---|
| Continue the restored cut's chains, with a piece of corrections | Their Raft indexes belong to the old generation, and expired keys take a scan to find. Not built. |
| A link to the parent, under a hold | The source could not be deleted while any later snapshot is kept, and a held point becomes a snapshot that nobody requested. Not built. |
| **A copy of the parent's manifest in each child** (chosen within one series) | The child's signature covers it, and the source can be deleted or expire. |
| A parent in another cluster's series | Release 0.2.1 would ignore the hold, and a discarded drill cluster would pin production data. Not built. |
| **Upload the bases during staging** (chosen otherwise) | Works for any repository and shard count. The restore waits for the uploads. |

Each shard gets its own base after 12 to 24 hours. An earlier one would compete with the incident's load, and with restores from checkpoints. The size limit of every chain still applies, starting from the replaced chain's sizes: without it, a minute of overwrites made a full restore read 87 MB instead of 8 MB.

## Collection

`Collect` compares a discarded cut only with its two retained neighbours. Counting inherited objects as the child's own deletes what
an older snapshot needs (`ANCESTORS_AS_OWN` in `models/backup/parent.pml`). So an ancestor counts as a cut at its own position. The statement lists the
ranges of children, so that one damaged manifest cannot hide a parent. The model passes with 52 million states, and its six mutants fail.
A history event of a new kind makes release 0.2.1 refuse the history, which its `repository delete` must read first.

## Measurements

Three restores in place in a row, of 290 MB on three idle nodes: a point followed after 0.60, 0.56 and 0.64 s, and the repository grew by at most 29 KB.

`go run ./benchmarks -gigabytes 3.5 -bucket-megabytes 300 'restore/(s3|90)'` on 32 cores, alternately. The three nodes and their repository share one disk.
The mock bucket adds 50 ms to each request, and gives a connection 90 MB/s. The host delayed the later commit's CPUs by 26 to 52 s a run, and the earlier one's by 1 to 25 s.

| | 586cb67 | 36e249f |
|---|---|---|
| Directory: MB/s over all replicas | 1,052; 1,934; 1,720 | 619; 874; 718 |
| The same, of the disk | 0.44; 0.58; 1.08 | 0.28; 0.46; 0.37 |
| Then until the first point, s | 3.4; 3.5; 5.4 | under 0.01 |
| Bucket: of its bandwidth | 0.71; 0.75; 0.76 | 0.57; 0.55; 0.79 |
| MB for each request | 3.5 | 7.9 |
| Then until the first point, s | 6.6; 2.1; 5.6 | under 0.01 |

The upload makes the command slower. It is a fourth copy on this disk, so the roofline of the second row falls to 0.75, and it reads the staged files back.
The target of 0.8 is missed, except where the bucket is clearly the limit: at 100 MB/s and 1.4 GB, on four cores, it was 0.83 in three runs (before: 0.85 to 0.86).
Uploading without pacing in an empty cluster gave 503 and 461 MB/s against 394, 448 and 392 on four cores. It was not measured on 32.
Writing the base from the stream that staging reads would save the second read and the tail. That is not built.

35 GB/s at 5,500 requests a second needs 6.4 MB a request. A merge holds two reads of each piece, so a chain of 91 large pieces takes 1.2 GB. With S3, a node therefore
opens fewer chains, down to two, before its reads shrink. Long chains are only calculated, without the small pieces of the last 15 minutes.

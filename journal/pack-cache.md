# A pack cache for restores

**Problem.** On 48 servers, a restore in place took 24 s against a limit of 0.9 s. For 23 s the servers were 91% idle, and waited for reads of single pieces, 317 MB in all.
Every recovery point gives each shard a piece of a few kilobytes, and every replica read each of its pieces in a request of its own. [Counting requests](requests-at-30-tb.md) had predicted that.

**Decision.** A hash assigns each 2 MiB block of a pack to one staging node. That node reads it from S3 once, keeps it in a temporary file, and serves ranges of it to its peers (`restore/packcache`).
Requests then grow with the packs, and no longer with replicas times chain length.

| Option | For | Against |
|---|---|---|
| Each node reads whole packs for itself | The prototype cut 35,000 requests to 3,400 on three nodes | There each node needs every piece. On 48 nodes it needs about 2 of the 30 in nearly every pack, so requests only halve and the bytes grow sixteenfold (calculated). |
| Nodes keep the packs that they upload | No request at all; 2,700 in the prototype, with the verification | It needs retention, disk space at all times and a hook in the export, and does nothing for a new cluster. |
| **One cache, divided among the nodes** | One request for each pack, in both kinds of restore. No state outlives the restore. | Each piece still costs a call to a peer. |

The cache is never trusted or needed. The cut's hashes check its bytes, and after any failure the reader goes to S3, whose answer alone decides that an object is lost. Each 16 KiB of the file has a CRC-32C,
because a peer's bad disk would otherwise look like damage in the repository. A node that waits for S3 answers "pending" each second: if throttling looked like silence, all readers would turn to S3 at the worst time.
The transport keeps four idle connections to a node, so a reader makes at most four calls to each. A directory has no limit on requests, and gets no cache.

## Measured

SeaweedFS was behind 30 ms, and nodes had `--memory 512MiB`. Each figure is one run on eight cores that other tests were using, so only requests and bytes are reliable. Every restore had the expected content digest.
Restores in place ran on separate clusters with the same load, and those into a new cluster read the same cut. Requests include those of the verification and the safety snapshot.

| Restore | Requests | Down, MB | CPU-s | s |
|---|---|---|---|---|
| In place; 9 nodes, 135 shards, 50 MB, 2 minutes of payments with a recovery interval of 1 s | 9,040 → 992 | 41 → 28 | 14.8 → 10.2 | 8.3 → 4.5 |
| That cut into a new cluster | 7,322 → 615 | 31 → 23 | 11.8 → 11.8 | 4.5 → 3.3 |
| In place; 3 nodes, 90 shards, 290 MB, a recent checkpoint (with the limit of 1 MiB below) | 2,638 → 519 | 150 → 123 | 9.9 → 7.1 | 5.6 → 4.2 |
| That cut into a new cluster | 3,042 → 711 | 236 → 228 | 18.4 → 15.7 | 6.9 → 6.5 |

The restores into a new cluster show the cache alone. Those in place also gain from a second change, which was not measured apart: the verification of the restored cut ended a batch after 16 MiB of chains,
and so read each pack once for each batch. It now collects the small pieces of a pack first.

The first version cached pieces of up to 1 MiB. That made the last restore of the table slower, 8.0 s in place of 6.2 s, although it had only 488 requests. Its bases were about that large, and the likely causes are that this
memory lets a node load one block at a time, and that peer calls encode bytes in Base64. The limit is now 256 KiB. Shard tables are cached at any size, because every node reads them.

Nothing ran on more than nine nodes, on data larger than memory, or against Amazon S3. A node is not polled after it has finished, so `repository_read_bytes` lacks what it then loads for others.

## The driver

| Choice | Reason |
|---|---|
| A throttled request has 5 minutes, and at most 8 of a client count down their delays at once | 500 waiting requests then make under 40 tries a second. Longer delays alone would slow the recovery too. |
| Each success releases one waiting request | The concurrency settles at what the server accepts, and the queue empties within 3 s once it accepts all. |
| A client repeats one slow body at a time, and none for a minute after a repetition was slow too | On a saturated link, repeating every slow read would halve the useful rate. |

`s3test.Proxy` now answers `SlowDown` beyond 5,500 reads or 3,500 writes a second in one prefix.

## What remains

The numbers are those of the [options](requests-at-30-tb.md#options).

| Work | State |
|---|---|
| 4. Send queries to a shard's reader in full restores | The cache hides their reads of small pieces. Roots of merged pieces and bases still cost a request for each node that opens a chain, which these runs were too short to show. The list of readers has 12,000 entries, so it must not travel in every poll. |
| 5. Serve before the upload into a new repository | Not started. That upload and its read-back are half of the bytes of the last restore above. |
| 6. Checksums in place of the read-back and the full verification | Not started. Verification still reads large pieces in requests of 1 MiB (`planCheckBuffers`). |
| 7. Merge in tiers | Not started |
| 8. Send sstables to peers; let `verify` use all cores and several machines | Not started. `scanMemoryBytes` limits its workers. Only the repetition of slow reads is done. |
| Calls to peers | One or two for each piece and replica, about 13,000 on a node with 90 replicas and 110 pieces. If they limit a large cluster, ask for all of a node's pieces of a pack at once. |
| `NoSuchKey` in the 15 minutes after versioning is enabled | Still taken as absence, and only the manual warns of it. A listing of the name could confirm it, but would double the requests of the witness, which reads absent entries all the time. |
| Moving the work of a slow node, recovery points before the restored cut is verified, and the sizing at 30 TB | Not started |

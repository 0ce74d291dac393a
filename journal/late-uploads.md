# Uploads that arrive after their attempt has failed

## Problem

Packs of a FAILED attempt remained in two black-box runs (finding 14 of [promise-check.md](promise-check.md)). A retry may build on such packs, so it
was open whether anything leaks. A reading of the reclamation path found these cases:

| Case | Before |
|---|---|
| A member is cut off during an export of 64 MiB or more | **Leak.** The attempt fails after 5 s and its packs are kept for the retry. The one sweep follows the retry, within a second or so, but the member's lease lasts 8 s. |
| A member or coordinator is frozen, or a request is delayed, for more than 10 s | **Leak.** No lease stops a request that is under way. |
| A node is killed during a multipart upload to S3 | **Leak** without a lifecycle rule on the bucket. |
| A coordinator is killed while it writes a manifest or deletion record to a directory | **Leak** of one small temporary file, which no listing of objects showed. |
| A restarted member's temporary pack | Reclaimed: the listing of its attempt includes it. |
| Failover during a sweep | Reclaimed: the request for the sweep is stored until a sweep has ended. |
| A retry that keeps packs, and then fails or does not use them | Reclaimed by the sweep at the end of the request. |

A late pack stayed until the next `prune`, `delete` or expiry. By default nothing expires, so it stayed for good.
`TestUploadOfAPartitionedMemberIsReclaimedAfterTheRetry` reproduces the first row with real processes. Whether the two runs hit it is unknown, since their repositories are gone.

The simulator already checked that no unreferenced object remains. It missed the leak because its uploads were atomic with a check that the attempt still ran.

## Options

| Option | Why not |
|---|---|
| Wait longer before the last deletion | No bound holds for a frozen process or a hung mount. |
| The member deletes what it wrote, or asks for a sweep | It cannot know whether a snapshot refers to the pack, and it may die first. |
| **Repeat the sweep** (chosen) | |

After a failed export or a takeover, the coordinator sweeps after 10 s, and then at intervals that double up to an hour. A late object thus stays for about
as long as it was late, and at most an hour. The intervals are not stored, because every new coordinator starts again at 10 s.
Each pass costs two catalog writes and the listing that retention makes after every snapshot. That cost was not measured on a large repository.

The sweep also aborts the multipart uploads of ended attempts, and removes the temporary files of manifests and deletion records.
It is the same sweep as that of `prune`, so at first it also deleted the packs that only a manually removed manifest referred to. That turned a
repairable mistake into a lost snapshot within an hour, under default settings. A predecessor that is neither listed nor has a deletion record now counts as damaged, and
keeps its objects. Deletion records are not followed, because their number has no bound, so that protection ends when the successor is deleted.

What remains: the temporary file of a failure record, of a few hundred bytes, if the coordinator dies while a scrub writes it. The sweep cannot tell it from one being written.
Multipart uploads remain if the credentials may not list them.

## Checks

| Check | Without the fix | With it |
|---|---|---|
| Simulator: after 75% of the failed exports, one more object arrives up to 30 s later. An idle cluster must delete it within 60 s. | 10 of the first 250 seeds fail | 100,000 seeds pass, with 12,862 late uploads |
| The partitioned member, with real processes | The pack is still there after 90 s | 168 of 168 runs pass; in 166 the late pack did arrive |
| Planted late objects and temporary files, after a restart | Still there after 90 s | 15 of 15 runs pass |
| Fault suite: after each round, every object is referenced by a COMPLETE snapshot | Not run | 27 rounds pass, with 567 faults and 903 attempts |
| The driver aborts the selected multipart uploads on SeaweedFS, and no others | | Passes. No node was killed during a real multipart upload. |

## Two bugs that the new test found

In about one run in 30 the partitioned node was the first admin address. Its admin port still answers probes.

- `snapshot create` timed out each call after 4 s, before that node could report an error, and so never tried another address. It gave up after 20 s,
  although the snapshot was COMPLETE. The client now moves to the next address after a timeout.
- `snapshot prune` did not return in 90 s. The node had forwarded it on a pooled connection, and only a change of coordinator would have ended that call.
  A node now probes the coordinator during a forwarded request, and gives up after 5 s of silence.

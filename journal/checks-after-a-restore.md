# Checks after a restore from checkpoints

A restore that takes seconds reads neither its checkpoint nor the bases of its cut. Block checksums keep damage from being served, but it stayed
for up to a week on the node, and for a day in the repository.

| Problem | Options | Choice |
|---|---|---|
| Unread checkpoint files | Read them while staging, which takes minutes at 225 GB. Scrub each new checkpoint, which reads every compaction's output. Scrub the clone. | The clone, once it is live. A marker file ends that after the repair. With under three replicas, staging reads everything, and falls back to the repository. |
| Unread bases | A full pass of the scrub. Only the newest cut and its ancestors. | The newest cut, and a full pass only after damage |
| A partial `key_count` | A stored counter, which needs a read for each blind write. No number. | -1 |
| `earliest_checkpoint_time` | | It skips the checkpoints before skipped terms, and before a large base that no merge wrote. Such a base also makes a checkpoint due. |

Damage in all three checkpoints of one shard still needs a second restore. The first version skipped the scrub of the restored cut with `--scrub-interval 0`,
so that later cuts could share its damage for up to a day, until each shard had a new base. It now always runs. Until it ends, a cut is exposed like any other that builds on unread objects.

## S3 with 50 ms of latency

`restore/in-place` with 0.3 GB, SeaweedFS behind a delaying proxy, four shared cores. Staging made about 1,800 requests of a few KB in 2 s.
The rest is sequences of 10 to 20 dependent requests for the selection and for each cut. The first and the last row alternated; the second ran later.

| | Restore, s | Refused, s | Undo, s | Refused in the undo, s |
|---|---|---|---|---|
| **Unchanged** | 9.7; 9.3; 9.4 | 2.1; 2.0; 2.1 | 9.9; 12.3; 8.3 | 4.3; 6.7; 3.6 |
| Small increments in shared blocks | 9.4; 11.2; 9.6 | 3.5; 3.3; 2.6 | 10.9; 10.9; 14.5 | 4.6; 5.4; 8.1 |
| Also no cut before the fence | 8.8; 8.9; 8.0 | 2.6; 3.0; 2.5 | 7.2; 8.5; 7.6 | 3.0; 4.1; 3.3 |

The last change ("Skip the cut before the fence if a recovery point is recent") refused clients for longer in the restore, so the next commit removes it.
The shared blocks ("Read the small increments of a restore in shared blocks") gained nothing by themselves, and an undo then read up to 6.8% of the data
instead of 1.9%. They are removed too.

## The start of the new groups

With 50 processes on four cores, staging took 2.0 s and the start 1.2 to 1.7 s. A node used 0.24 s of CPU in those 5 s, in a flat profile: 10% for the clone,
8% for the patches, 7% to create and erase replicas, and 4% for the first checkpoint. That would be 3 s for 400 processes on 32 cores. The rest of their 19.5 s
may be syncs on the shared disk, or leader reports after elections that the preferred replica lost. Both are guesses: `restore/400-processes` has not run.

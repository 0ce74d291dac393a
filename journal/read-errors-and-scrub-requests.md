# Which read errors prove damage, and what a scrub costs

**Problem.** Ten seconds of status 500 forced a full copy. At 41 GETs a second, three nodes' share of S3's limit for a prefix, the cluster's own
checks failed snapshots and the scrub. A scrub made 25 to 66 GETs for each pack.

## Errors

| Option | Verdict |
|---|---|
| Never take a 5xx for damage | One object with a lasting 500 would stop backups for good, as a bad sector once did. |
| Reread for 30 s within one call | Staging has 20 s, so it would never reach a verdict. |
| Only remember the first failure, and return | Commands and `shard recover` open a client, read once, and would never reach one either. |
| Reread, and remember the first failure across calls | Chosen, for every error that can concern one object: 500, 4xx and EIO alike. |

With 10 s of status 500 or 12 s of 403 on all packs, a snapshot and a scrub ended 0 to 1 s after the errors, and the bucket of 4.2 MB grew by 5 to 8 kB.
With a lasting 500, the scrub reported damage after 33 s, and `snapshot create` succeeded after 31 s, in its third attempt. The cost is that an
offline command also waits 30 s at a bad sector, and that an unreadable range condemns all pieces that were read with it.

The scrub's requests wait 0.25 to 4.25 s after an overload, and others at most 1 s. The check of a new cut ends after three refusals of one read.

## Requests

| Option | Verdict |
|---|---|
| Compare each pack with its own checksum | It reads dead pieces, and damage in one would need a second pass to clear the cuts. Not built. |
| Group pieces by pack, and read adjacent ranges together | Chosen. The last read asks for one more byte, which replaces the request for the size. |

113 plaintext packs took 116 GETs, and 87 encrypted ones 90. The coordinator groups at most 262,144 pieces at a time. That is 21 recovery points
of 12,000 shards, but only a part of a snapshot with long chains, whose small packs are then read in several parts. That case was not measured.

## Conflicts

S3 requires a new multipart upload after a 409 on its completion. Keeping the parts would take memory of the pack's size, so the writer
fails at once, and the attempt or the merge is repeated.

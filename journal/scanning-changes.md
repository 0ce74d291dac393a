# Finding the changes between two cuts

`feed`, `revert` and `snapshot diff` need the resolved keys and ids that differ between two cuts. The old diff read a whole shard if it had any expiring key,
and the earlier value of every changed key. All figures are from 4 cores of a machine whose load average was 40 to 90, so single runs vary by a factor of two.

## Roofline

In the profile of a payment feed, hashing and decompressing took 1.6 of 5.1 CPU seconds for 2.3 M lines, or 0.7 µs a line, and the JSON 0.14 µs. The feed spends 2.3 µs.
37% of that goes to pieces before the increments. One lookup of an earlier value can decompress a 64 KiB block in each of a chain's several hundred pieces,
so a feed must not make one for each key.

## Decisions

| Problem | Options | Choice |
|---|---|---|
| Which records can differ | The pieces after the common prefix of two chains, which every merge shortens. Or the shortest suffix that covers the earlier cut's index. | The suffix. Any shared piece proves one history, because a restore and a rollback start a chain anew. |
| A key expires, and is deleted only after the cut | Scan the shard. Keep an index of expiries in the reader, which needs a first scan. Wait for later tombstones, which proves nothing. Let the leader list the due keys. | The list, in a record that earlier releases ignore. A cut pins no state, so the leader lists them while its gate is closed, and adds the keys written since. Without a list, the reader scans. |
| A transaction commits through a vote on another shard | Scan the ids. Look up those for which any shard has a grant. | The lookups |
| Earlier values | Always read them. Never read them. | The feed reads them for small chains and for pending or due keys, so it can list an unchanged key. Ids stay exact: they are looked up unless the same leader exported the increment, since another replica's change log may repeat older records. |
| The cost of a cut at 12,000 shards | | Votes are carried from cut to cut. Reading chains 32 shards at a time took a cut of 200,000 changes from 1.3 to 0.5 s with short chains, and from 3.0 to 0.7 s after 40 cuts. |
| Which series continues the feed | The newest, which may be a clone's | Another series only once the incarnation of the current one is no longer claimed |
| The writes of `revert` | `SET IFEQ`, whose timed-out request can arrive late. A guarded `TXN` for each 100 keys of a shard. | The `TXN`. After a failed guard its keys are read again and written singly. |

Sharing the iterators of older pieces between both cuts gained nothing measurable: 5.0 to 5.5 CPU seconds before, and 5.0 to 5.4 after, in three alternating runs.
Removing any of nine rules of the comparison fails `TestChangesEqualTheDifferenceOfFullScans`.

## The rate of revert

Three servers, 1,250 transfers a second and `revert` shared the 4 cores. The target was a million keys in a minute, with at most twice the p99.

| Keys a second | Duration | Write p99 without, and during it |
|---|---|---|
| 30,000 | 43, 49 and 44 s | 36 and 58 ms; 15 and 214 ms; 44 and 199 ms |
| 25,000, the default | 50 s | 11 to 15 ms, and 46 ms |

The duration is met, and the p99 is not. Batches of 25 keys were no better. The p99 rose during the read-only check too, which points to the shared cores,
but that is a guess: it has not run on servers with cores of their own.

## What still grows with the chains

- A pending increment needs its key's stored value, a due key its expiry time, and a vote the record of its id. Each may search the whole chain. With thousands of
  those in a cut and hundreds of pieces, they would cost more than the changes. The leader could add these values to its record of due keys, whose decoder ignores further fields.
- Each cut decodes every chain's table entries, and each partition reads all shards' votes.
- A merge or a base that ends after the previous cut is compared whole. An export that always starts at the previous mark would avoid that.
- `revert` and `diff` read every earlier value. For keys scattered over 30 TB that approaches a scan, unless pieces get filters.

## The due keys delayed exports

At first an export waited without a limit for the listing of due keys, which took up to 4,096 keys from the expiry index. Beside values of megabytes,
in `test/memory`, a listing took up to 10 s, and one snapshot failed three times with "the export made no progress for 15s". The record is only an
optimization, so the export now waits at most 1 s, and the listing takes 512 keys, as a round of deletions does. The slowest listing then took 3.3 s
(one run each). A shard with more due keys has no record in that cut, and readers scan it.

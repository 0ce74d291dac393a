# A COMPLETE snapshot with large pending intents could not be read

**Found by** an independent model that tested requests. One `TXN` renewed the expiry of 154 values of 4 MiB and was pending at a cut.
`verify`, `dump`, `sum` and `restore` failed with `pending intents exceed the limit of 1073741824 bytes`.

**Cause.** A reader kept the intents of every shard that it had touched, and limited their sum to what about 512 MiB of intents take. No writer knew that limit.

**Fix.** Of other shards a reader keeps only the header and the votes, which is all that the recovery rule needs. Intents with their values are
held by the open cursors and in a cache of 128 MiB. The limit on a cut is gone, and that on one shard is 16 GiB. Only the reader changed, so existing snapshots are readable.

**Cost.** With more than 128 MiB of intents, some are read twice.

**Test.** contents `TestIntentsOfACutNeedNotFitInMemoryTogether`.

# The feed omitted committed ids

**Found by** an independent model that tested the feed. After a return to disks older than `--transaction-retention`, 40 of 40 new payments had no
`transaction` line. The documents also admitted that an id is missing if no cut fell within its retention.

**Cause.** An id in a bucket that the earlier cut had retired counted as revived by a restore, unless its generation was higher. A rollback reopens such a bucket
in the same generation. And nothing checked whether a bucket had been written and retired between two cuts.

**Fix.** That rule now holds only across a restore within one series. The feed exits with 1 if a shard has retired the bucket that was open in the previous cut.
`--allow-missing-ids` continues.

**Cost.** After a rollback, the revived ids repeat: two cuts cannot tell them from new ones, since terms and buckets are both reused. The refusal also
comes if that bucket had got no further id, and it is made only between cuts of one generation.

**Tests.** contents `TestFeedListsAnIDInABucketThatARollbackHasReopened` and `TestFeedRefusesCutsBetweenWhichIDsMayHaveBeenRetired`. The oracle of
`TestChangesEqualTheDifferenceOfFullScans` had the same wrong rule.

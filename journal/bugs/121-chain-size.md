# A chain stayed at 19 times its shard's size

**Found by** an independent model that tested backups. It deleted 10 values of 4 MB among 20,000 small keys.

**Cause.** The estimate counted each changed record as one of the mean size, so the shard was never measured.

**Fix.** Each base or measurement also reports how much the sizes deviate from their mean. That bounds the size of any k records, and the shard is
measured if the changed ones could have been that large. Measuring after every deletion was rejected, because it reads the whole shard.

**Cost.** A changing shard with very uneven records is read locally at up to 1 MiB/s on average. The report needs cluster version 3, and an older
chain gets it with its next base.

**Tests.** catalog `TestFewDeletionsMeasureOnlyAShardWithLargeRecords`.

# Change logs took a quarter of the disk

**Found by** an independent model that tested storage. With 250 shards and small writes they took 80 to 92 MiB of 400, and the metric showed 25.

**Cause.** A run was counted by its records, without its file's descriptor, footer and partly used last block.

**Fix.** The limit and the metric use the size of each file, rounded up to 4 KiB and divided among the runs that share it.

**Cost.** With many small runs, the change logs reach less far back.

**Test.** `TestSmallRunsCountWithTheSpaceOfTheirFiles`.

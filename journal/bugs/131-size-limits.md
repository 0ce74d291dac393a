# Parquet dumps and a shard's copy to S3 had limits below the customer's size

**Found by** a model that read the code. A dump failed above about 1 TiB, and a full copy above 78 GiB.

**Cause.** Parquet allows 32,767 row groups, which had 32 MiB each. S3 allows 10,000 parts, which had 8 MiB each.

**Fix.** Row groups and pages grow with the snapshot. Parts grow after the first 5,000, up to an object of 1 TiB, and a piece's blocks grow with its
index, so that its root stays within the reader's limit. Only the arithmetic is tested; no run had such sizes.

**Cost.** At 30 TB, each worker of a dump holds a row group of about 1.4 GB. The last parts of the largest object have 448 MiB.

**Tests.** contents `TestParquetDumpOf30TerabytesFitsInItsRowGroups`; driver `TestPartsOfOneUploadHoldATebibyte`.

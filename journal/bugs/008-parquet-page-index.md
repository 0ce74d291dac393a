# Filtered queries of a Parquet dump returned no rows

**Found by** an independent model that tested backups. Spark returned 0 rows for `value = '500'`.

**Cause.** The library's `SkipPageBounds` still writes a column index, with empty bounds. Readers skipped every page by it.

**Fix.** The dump writes true bounds. Only dropping the option would copy the whole lowest and highest value of each row group into the footer, up to
8 MiB for 32 MiB of rows. The library has no setting for that, so a wrapper of its column type shortens each bound to 64 bytes of valid UTF-8.

**Cost.** Two comparisons for each value.

**Tests.** contents `TestParquetStatisticsAreShortAndBoundEveryValue`, `TestParquetStatisticsBelongToTheirRowGroup`. The finder's script decodes the index itself; Spark was not run again.

# 2262: `revert` missed overlapping and earlier runs

**Found by** an independent model that tested the tools. A slow run undid 1,599 of 2,000 writes that had followed the revert of their keys by a faster run. A repeated run undid 400 of 400 if
its user, its selection or the shard count differed. Since bug 2241 this shows without `--overwrite`, on writes of the value of `--to`; with that flag they are saved conflicts by design.

**Cause.** A run's memory was the id of a `TXN` for a batch of keys. The id depended on the batch and on a prefix for the user and the shard count. It was read once, before the wait for the rate limit.
The search also stopped at the first unused try number, which hid a later try once an earlier id had expired.

**Fix.** Each key has its own `TXN`, whose id follows from the two cuts, the key and the try number alone. Every round reads the value, then the ids, and writes with the lowest unused id, so of two
runs that have read the same state only one writes. The halving of batches and the marker transactions are gone. The first four ids are always read.

**Limit.** Only a new id can extend the memory, and a bounded number of reads cannot find an unbounded number of ids. A key with over four tries was remembered from its first one, which is bug 2421.

**Cost.** One id and one `transaction` line in the feed for each key, and four `TXNSTATUS` in each pass. 200,000 keys on three nodes that share three cores took 11.0 s instead of 10.1 s, in one run each at the default rate.
An independent model reverted 150,000 keys beside payments, twice with each version. The servers used about 60% more CPU (15.2 s instead of 9.1 and 10.0 s), and the p99 of the payments
was 15 and 16 ms instead of 6 ms. The duration was the same, and no payment was refused.

**Tests.** `TestRevertKeepsWritesThatFollowAnOverlappingRun`, `TestRevertRemembersARunWithAnotherSelectionAndShardCount`, `TestRevertRemembersALaterRunAfterTheIDOfTheFirstHasExpired`.

# 2085: Wrong answers and waits that the documents call limits

**Found by** an independent model that compared the documents with the promises.

**State: open.** The feed no longer misses an id silently. The race of a takeover with a claim has an expected-failure test. The repeated ids of the feed are fixed (2240). Transactions that `shard recover` cannot complete and the locks of a pending transaction are limits (2242). Reads beside a frozen node and separate reads of two keys have not been worked on.

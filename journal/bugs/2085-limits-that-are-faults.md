# 2085: Wrong answers and waits that the documents call limits

**Found by** an independent model that compared the documents with the promises.

**State: open.** The feed no longer misses an id silently. The race of a takeover with a claim and the repeated ids of the feed have expected-failure tests. Transactions that `shard recover` cannot complete, reads beside a frozen node, the locks of a pending transaction and separate reads of two keys have not been worked on.

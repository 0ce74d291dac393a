# 2109: An `EXEC` passed with the watch of another client

**Found by.** an independent model that tested recovery with open watches.

**Cause.** A watch is known by its log index, and a shard that `shard recover` loads from a cut gives out those indexes again.

**Fix.** A connection remembers the term of its watch. An `EXEC` in another term returns null, and does not end a watch of another term.

**Test.** `TestWatchOfAnEarlierTermDoesNotUseTheWatchThatHasItsSequence`.

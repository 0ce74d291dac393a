# `feed --follow` exited with 0 at an unreadable cut

**Found by** an independent model that tested the feed. With 256 shards and one missing pack, 111 of 1,497 runs exited with 0 and no message.

**Cause.** The failed read cancelled a group of loads. The block cache handed that cancellation to a reader of another shard that waited for
the same block, and the command took any `context.Canceled` for an interrupt.

**Fix.** A waiter loads the block itself if the loader's context has ended. The command exits with 0 only if its own context has ended.

**Test.** driver `TestCachePassesNoCancellationToAnotherReader`. The original case exited with 0 in none of 354 runs.

# Reads of a locked key stalled their whole connection

**Found by** an independent model that tested the new visibility rule. With one shard lost and 10 such reads a second, unrelated commands of the
connection took 12.7 s.

**Cause.** That rule caused it. Each read blocked the reader of its connection until its own probe had timed out.

**Fix.** An intent remembers an unanswered probe. Reads then fail at once, and one probe runs in the background. While any probe of the node has
failed in the last 2 s, reads of other intents wait for 50 ms only.

**Cost.** During such an outage, a read whose probe needs over 50 ms gets `TRYAGAIN`.

**Test.** kv `TestStalledIntentDelaysOnlyOneRead`.

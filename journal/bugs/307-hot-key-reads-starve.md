# Reads of a hot key starved on a slow network

**Found by** an independent model that read and tested the earlier fixes. With all nodes up and round trips of 70 ms or more, a `GET` could get `TRYAGAIN` after 1.3 s.

**Cause.** The read hold of bug 10 ended after 60 ms, before its probe was answered, so new intents committed in every round.

**Fix.** A hold's timeout is four times the duration of the read so far, from 60 to 600 ms. It still ends with the read.

**Measured** with 24 writers, refused reads fell from 5 of 27 to 0 of 46 at a round trip of 80 ms, and from 8 of 12 to 0 of 130 at 100 ms.
At 100 ms, 10 to 35 of about 1,700 transfers got `UNKNOWN` or `TRYAGAIN`, against 14 before and 15 on 0.2.0. The cause of those was not established.

**Cost.** Where probes are slow, such a read delays new transactions of its shard for longer.

**Test.** kv `TestPlainReadFinishesOnBusyKeysWithSlowProbes`.

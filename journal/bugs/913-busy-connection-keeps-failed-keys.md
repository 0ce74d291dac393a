# A connection that was never idle kept the keys of its refused writes

**Found by** an independent model that tested clients. 0.2.0 does not have the fault.

**Symptom.** 250 connections each sent a redirected pipeline of 55,000 keys, and then parts of `PING` five times a second. The node took 1,354 MiB with `--memory 512MiB`.

**Cause.** The fix of bug 802 releases or merges the failed keys only when their connection is idle. Nothing else bounded them.

**Fix.** The server counts the entries of all maps with over 256 of them. Above 1/16 of `--memory`, the map that grows is merged into one entry that stands for every key. The same load then took 229 MiB, and every reply was still `MOVED`.

**Rejected.** A fixed count for each connection would let one overloaded shard refuse the other shards' writes of a long pipeline, with memory to spare. A charge to the clients' account would make a reader wait for memory that only its next read releases.

**Cost.** At the limit, commands that arrived before a failure's reply can get `TRYAGAIN` although their own keys did not fail.

**Test.** frontend `TestFailedKeysOfBusyConnectionsAreBounded`.

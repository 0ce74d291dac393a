# One read stopped a shard's writes for minutes

**Found by** an independent model that tested clients. `WATCH`, and a `MULTI` whose `EXISTS` named a value of 4 MiB 400,000 times, stalled every
replica, through restarts.

**Cause.** Only the bytes returned or written were limited, and each argument loaded its value.

**Fix.** A command remembers the expiry time of each large value that it has loaded, so `EXISTS`, `DEL`, `MGET`, `MSETEX` and `WATCH` do not load it
again only to find it. That changes no result, so it also ends a stall that is already in a log. From command version 3, the reads of a logged request
fail after 256 MiB, and loaded bytes count toward the limit of an entry.

**Cost.** A new limit on logged reads.

**Test.** kv `TestRepeatedKeyIsLoadedOnce`.

**Second attempt.** A model that tested the fix stalled a shard with 100,000 `SETNX` in one `MULTI`, because only reads were limited. A request with
over 64 operations that load values is now tried first, and refused as a whole, which doubles its cost (kv
`TestRequestThatLoadsTooMuchIsRefusedAsAWhole`).

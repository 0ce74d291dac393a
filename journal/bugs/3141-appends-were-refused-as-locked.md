# 3141: Pipelined APPENDs were refused as locked by a transaction

**Symptom.** Pipelined `APPEND`s of 100 bytes to growing values got "a key is locked by an unfinished transaction" while no transaction ran.

**Cause.** An `APPEND` rewrites its whole value, and a log entry may write 8 MiB. Its further commands wait for a later entry in the queue that
also holds the commands behind an intent. The leader cancelled every waiter after 85 ms, and knew only one reason.

**Fix.** At that time the leader looks at the waiter's keys. It cancels the write only if a transaction holds one, or is the next to take one. Otherwise
the write continues for 250 ms, and is then refused as an overload. A full queue, a change of leader and a full table of watches also had that text, and now have true ones.

Three nodes on three cores, one shard, two connections, 6 s, each run checked against the lengths of the values:

| Values, pipeline | 0.3.1 | Now |
|---|---|---|
| 500 kB, 100 deep | 9,543 and 9,733 applied; 2,257 and 1,867 refused as locked | 9,500 and 9,800 applied; none refused |
| 1 MB, 1,000 deep | 4,764 and 4,752 applied; 47,236 and 53,248 refused as locked | 4,977 applied; 25,023 refused as an overload |

**What failed.** My first timeout was 750 ms. Then 94% of the refusals in the second row had no cause, because the search for orphans cancels
every plain waiter after 300 to 600 ms. Without any timeout, a lasting backlog would end in `UNKNOWN` instead of a certain refusal.

**What stays.** Admission counts the bytes of requests, not those that they rewrite, so it lets such a backlog form. An `APPEND` still costs the size of its value.

**Tests.** `TestAppendsThatWaitOnlyForALaterEntryAreNotRefused` and the others in its file.

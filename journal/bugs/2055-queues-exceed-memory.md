# Link queues and checksum queries exceeded `--memory`

**Found by** independent models that tested overload and reviewed the design. 1,500 `TXN`s of 240 KB took nodes to 658 MiB of 512, and so did snapshots of `TXN`s on 1,000 shards.

**Causes.** An idle connection was admitted with a write of any size, whatever the limit had fallen to. The cluster could not finish those in time, and their resends
filled the links' queues, which no account covered. The checksum asked for all votes of an attempt once for each of its grants.

**Fix.** Heavy writes of idle connections fill a window only to four times its limit, which alone kept that load at 444 MiB. The queues of all links share an eighth of
the memory, at least 64 MiB, and one queue takes no more than stays free. The grants of an attempt share their queries.

**Cost.** With several stalled peers, messages are dropped and repeated sooner.

**Tests.** pace `TestHeavyWritesOfIdleClientsExceedALimitOnlyByABoundedFactor`; transport `TestQueuesOfAllLinksShareOneMemoryLimit`; record `TestGrantsOfOneAttemptShareTheirChecksumQueries`.

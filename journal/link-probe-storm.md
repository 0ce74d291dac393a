# Why 1,000 local processes stopped starting

`stillpoint dev --nodes 1000 --shards 16384` on 32 cores did not serve within 90 s, where 697fce8 took 8 to 23 s. The first guess was a busy
machine, and the second was the larger handshake. Profiles of all processes (`perf record -a`) showed two feedback loops instead. Both would also
prolong an overload of a real cluster.

| Loop | Share of the CPU | Change | Afterwards, one run on a busy machine |
|---|---|---|---|
| A failed exchange starts a direct probe and two relayed ones. A failed relay makes its intermediary a suspect, so the probes tripled in each round. | Dials 21%, probes 11%, accepts 5% | Two new suspects a round, and a backoff while probes reach nobody | 196 refused connections instead of 4,967. Still not ready after 22 s. |
| A node that is marked down makes a new topology version, for which every node scanned all shards four times. That made more nodes miss their polls. | 22% | A node's groups are cached across versions, and a delta skips shards that have not changed | No node marked down, instead of 84. The machine had idle time, but was not ready after 22 s. |

On an idle machine, alternately, with the data on a tmpfs:

| | 697fce8 | 9a38249 |
|---|---|---|
| Until every shard serves, s | 23; 10; 20 | 29; 13; 21 |
| CPU-seconds, with two snapshots and the stop | 442; 270; 350 | 619; 391; 464 |
| Longest hold of each snapshot, ms | 37, 12; 29, 16; 25, 10 | 13, 15; 22, 15; 18, 12 |

The start still costs a third more CPU. One known part is the renewal of the slots that `SCAN` covers, which visits every shard after each change of leadership.

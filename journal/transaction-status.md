# TXNSTATUS

A commit is acknowledged before its record replaces the staged one, and its shards learn of it one by one.

| Option | Result |
|---|---|
| Read the record | `PENDING` after `OK` |
| Wait for the final record | A barrier would delay it. |
| Probe a staged attempt as a plain read does | `COMMITTED` while a `GET` still has the old value; seed 1 of `TestStatusProbeAgreesWithReadsOfEveryShard` shows it. The answer can also log an abort or a release. |
| A probe that stores nothing, and whose commit is reported after all shards have acknowledged it | Chosen |

`PENDING` during that wait would be wrong too, since one shard may already show the commit. If the probe times out, the reply is `TRYAGAIN`.

On three nodes whose barriers were prolonged by a fault point, the slowest write took 44 ms, and the slowest of 38,000 `TXNSTATUS` 9 ms.

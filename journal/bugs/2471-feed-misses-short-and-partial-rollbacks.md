# 2471: `feed` undid listed payments without a `restore` line after a short or partial rollback

**Found by** an independent model that tested the clients and connectors.

**Symptom.** Keys of listed transactions were deleted without a `restore` line, in three cases: all disks went back a few seconds across a cut, only the disks of one shard went back, or `shard recover --ignore-repository` used an outdated survivor.

**Cause.** The feed took an unchanged witness scope as proof of the same writer, but a short rollback and a re-formed system group keep it. If the system group knows the newest cut, the series continues, and no cut said that a shard had gone back.

**Fix.** On entering a series, only its record of the last cut counts. Within a series, the coordinator already finds such a shard, to hold the cuts that have its lost writes. It now also puts that time in each later manifest as `rollback_time`,
and the feed writes the line where the value changes. A flag in one manifest would not do, because the feed skips the cuts that are no recovery points.

**Cost.** A manifest field, from cluster version 5 on. The line can appear without a loss: if the repository is changed while a cut is decided and unconfirmed, or if a recovery cannot prove that its survivor has the newest cut.

**Tests.** `TestFeedReportsARollbackThatKeepsItsScope`, the three `TestRetentionKeeps...` tests of lost writes in the catalog, `TestRecoveryThatIgnoresTheRepositoryKeepsTheLaterSnapshot` and `TestRecoveryOfDataShardsThatIgnoresTheRepositoryHoldsTheLaterCuts`.
Two tests of the feed described a series with cuts as left without a last cut, which only a rolled-back writer records. They now give that cut, and expect the same lines.

# 2650: A restore of a cluster without keys lost its transaction ids

**Found by** an independent model that tested the clients and connectors.

**Symptom.** Transactions had deleted all keys, and a restore followed. It took no safety snapshot, so the transactions since the last cut were in no cut, and `feed` omitted their ids with exit status 0.

**Cause.** Only keys and intents counted as contents.

**Fix.** If a cluster has a repository and no key, the coordinator asks the shards whether they have ever stored an id, in the plan and again behind the fence. If one has, or does not answer,
the restore takes a safety snapshot. The query only reads the header, so no logged command changes. `--replace` is still needed only for keys.

**Cost.** Up to two more shard queries for a cluster without keys. One with ids now needs a writable repository, or `--safety-snapshot never`. The query needs cluster version 5, so the bug remains until `upgrade finalize`.

It also remains if the source is of another cluster: see [bug 2720](2720-ids-of-a-new-cluster-broke-the-restore-after-a-lost-site.md).

**Test.** audit `TestRestoreSavesTheIDsOfAClusterWithoutKeys`.

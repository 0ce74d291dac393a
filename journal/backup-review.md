# Review of continuous backup

## Problem

The change log, the catalog, the repository's sequence and the restore were written side by side, and each was tested
against a model of the others. The review read them together. It looked for states that the models do not have, and
multiplied each loop by 12,000 shards, 400 nodes and a week. Request times below assume 30 ms and 32 requests at once;
they are calculated, not measured on S3.

## Faults

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After a shard was emptied, a bulk load or a running merge stopped all backups for good | The shard lost its chain but kept its merge index, so the merge was no base. The repository refused the cut, and every later cut adopted the same merge. `chain.pml` has no state without a chain. | Dropping a chain clears it and abandons its merges | `TestBulkLoadIntoAnEmptiedShardUploadsABase`, `TestMergeOfAShardThatIsEmptiedMeanwhileIsAbandoned`, `TestBackupContinuesAfterABulkLoadIntoAnEmptiedShard` |
| `latest --source-cluster ID` chose a cut that was months old | The cluster had continued in a new series, and an exact id won | Refuse if the continuation has a newer cut | `TestSourceClusterDoesNotSelectASeriesThatTheClusterHasLeft` |
| A second `shard recover` of the system group could use an outdated backup | When the new series had no cut, it fell back to the cluster's first series | The catalog names the previous series | `TestPreviousSeriesIsTheLastOneWithACut`, which covers only the catalog |
| After a change of series, `shard recover` found no backup | Its preview has no catalog, and read the cluster's first series. The review took that for a cosmetic difference; a fault run showed that the command stops there. | The preview reads the series with the newest cut | `TestRecoveryFindsTheBackupOfALaterSeries` |
| With both intervals off, cuts went on under load: 22 instead of 3 | Each cut that adopted merges planned others. A run on 100 servers showed it. | Such a cut plans none | `TestCutsEndWhileBothIntervalsAreOff` |
| One corrupt manifest made every earlier `@TIME` fail | The search read all later snapshots | Inside a run of points it reads none | `TestUnreadableLaterSnapshotHidesNoRecoveryPoint` |
| A safety snapshot of 0.1 could be `latest` | Its manifest has no kind | Its first shard is fenced, so the selector reads that header | `TestSafetySnapshotOfFormat1IsNotLatest` |
| The last snapshots of 0.1 could be removed without `verify` noticing | The first later snapshot named no predecessor | It names the last one of 0.1 | `TestClusterKilledUnderLoadUpgrades` |
| Retention misjudged a snapshot of 0.1 that the scrub had repaired | It had no cut time | The repair takes the time and the hash from the manifest, after checking its signature | `TestRetentionKnowsTheTimeOfARepairedLegacySnapshot` |
| Damaged recovery points stayed in the window, with no alert | Only a log line reported them. The scrub also skipped merged tables and what the oldest point inherits, and stopped at a damaged statement. | Statements carry the damaged periods | `TestWindowHasExactlyTheRecoveryPointsThatCanBeRead` removes each object in turn |
| A new coordinator uploaded the whole first copy again, and so did one missing pack | Finished merges were in memory only | The catalog stores them | `TestNewCoordinatorKeepsTheFinishedPartOfAFirstCopy`, `TestMissingPackCostsOnlyItsOwnMerge` |
| Abandoning a full copy leaked all but 4,096 of its uploads | The bound of the list was below the shard count | A higher bound, and reclaims of 1,024 | `TestAbandonedFullCopyOfTheLargestClusterIsReclaimed` |
| The first cut made 12,000 listings, 12 s of its 20. On 100 servers, COMMIT grew from 0.6 s to about 0.9 s with 200 merges between snapshots. | One for each adopted upload | Each merge is checked when it ends, and a cut checks 8 uploads | `TestStagingListsABoundedNumberOfUploads`, `TestMergeWhosePackTheCoordinatorDoesNotSeeIsRepeatedBeforeTheCut` |
| No restore of a large cluster could start | Its plan listed up to 270,000 merges, 270 s, under a timeout of 60 s | The check ends after 10 s, since staging reads every byte anyway | `TestBoundedCheckReportsMissingPacksButNoTimeout`, which covers only the check |
| A collection held every expired pack in memory: 120,799 entries for 300 points, 7 million for a day | It listed first and deleted afterwards | It deletes as it lists, and holds under 50,000 | `TestCollectionDoesNotListAllExpiredPacksIntoMemory` |
| Each adopted merge rewrote all chains in the system group | They were one document | One each: 6 KB of a catalog of 2.2 MB | `TestAdoptingAMergeRewritesOnlyItsChains` |
| 1,000 holds of the snapshot role blocked every restore | The restore's own hold counted toward the limit | It is exempt | `TestUsersHoldsCannotBlockARestore` |
| New cuts built on a corrupt piece until the scrub had read all older snapshots | A pass went from the oldest cut to the newest | It reads the newest first, and skips those pieces later | `TestScrubChecksTheNewestCutFirst` |
| No point expired after a `shard recover` that failed before it started | Only its report released its hold | It records the ids first, and the coordinator releases them whenever no recovery runs. Releasing by reason could remove a user's hold. | `TestOnlyARunningRecoveryHoldsItsBackup` |

## Options that were rejected

- **Removing damaged points from the runs.** It needs no new field, but it cannot be undone, and it permits collection. A base
  that is archived for an hour would cost a day of points. The periods are therefore only an annotation.
- **Letting `@TIME` skip damaged points.** It would silently restore older data, and hide the shards that are intact.
- **Following a cluster into its newest series.** A drill from copied disks is such a series too.
- **Recovery points while a restore stages.** Points are selected by time, and `@TIME` must skip data that a restore was replacing, so
  nothing could select them. Snapshots go on, and are named by id. The cost is that a site lost during staging loses the writes since the last one.
  [backup-on-dense-nodes.md](backup-on-dense-nodes.md) reverses this.
- **Scrubbing the newest cut first, and nothing else.** A small repository then had two batches, and one of three nodes read nothing.
  The idle nodes now share the last batch of each cut.
- **Failing every scrub while damaged points exist.** That was the first version, and `TestLifecycleAndRestoresUnderFaults` failed.
  A day of failing passes would hide new damage, so only the pass that finds it fails, as for a snapshot.

## Suspicions that proved wrong

No way was found for a COMPLETE cut to lack or resurrect a key, or for a collection to delete what a retained cut needs.

- A descriptor can name a trimmed file of the change log, whose number a restart could reuse. Opening the engine also reads the numbers in descriptors.
- A follower's batch can straddle the leader's mark. The state machine writes at each command and elides nothing, so the piece is only larger.
- Discarded ranges leave no tombstone. Only id buckets and evidence use them, and readers omit both by the header.
- 0.1 built snapshots on packs of failed attempts, and the upgrade reclaims 0.1's garbage. 0.1 never listed a reused attempt there.
- A deposed coordinator's late write could look like a fork. It can publish only a decision that its successor also has.
- Ledger seed 128 of the simulator once waited in vain for all uploads to be reclaimed. Its trace showed no leak: each merge was adopted within 6.2 s.
  The id retention clock kept the shards changing, so each cut planned new merges, and at no instant was every piece referenced. The check
  now exempts a finished merge that started after the check did.

## What still grows

- Each cut writes the decided indexes of all shards as one document, about 100 KB at 12,000 shards.
- A full scrub reads the tables of every snapshot on the coordinator, and the presence check pauses meanwhile. Without
  retention, a pass of the largest cluster outlasts its day after about 50 days.
- Outside the recovery window, `@TIME` reads the manifest of every newer snapshot, and fails if one of them is unreadable.
- A group keeps 600 flushes in its change log. If it flushes more often than that between two merges, each merge is a base, and an alert fires.

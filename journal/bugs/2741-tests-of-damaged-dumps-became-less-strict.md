# 2741: The tests of damaged dumps became less strict

**Found by** an independent model that tested the dumps of damaged replicas. The fix of [bug 2531](2531-dump-of-a-damaged-replica-omits-intact-keys.md) caused it.

**Symptom.** The tests passed if `EMFILE` counted as damage, if the dump of a kept replica ignored `EIO`, if every line had `is_uncertain`, or if the damaged key had any marked value.

**Cause.** That fix deleted a test together with the scanner that it used, and the process tests only required the mark on wrong values.

**Fix.** Only tests changed. Each failed with the mutations beside it:

| Test | Mutation |
|---|---|
| recovery `TestDumpOfAKeptReplicaRecordsAnyDamage`, now on a real engine | `recordDamage` takes any error for damage; `dumpKeptReplica` drops `EIO` |
| membership `TestRecoverySavesTheKeysOfADamagedSurvivor` | A damaged read marks every line; a damaged read returns an invented value |
| The membership tests that use `soleReplica.expectValues`, which now limits the uncertain lines | A damaged read marks every line |

That limit is every line only where the product must mark all: after a lost log entry or vote, and in `node dump` of linked tables.

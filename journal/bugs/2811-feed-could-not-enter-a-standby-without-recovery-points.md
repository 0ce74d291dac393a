# 2811: The feed could not enter a standby without recovery points

**Found by** an independent model that tested the clients and connectors. The fix of [bug 2713](2713-feed-could-not-enter-old-standby.md) was incomplete.

**Symptom.** A standby had `--recovery-interval 0`, and one of its cuts from before the restore was gone. From the next round of expiry on, `feed --source-cluster` exited with 1,
"the cuts between ... are gone", although every cut after the restore remained.

**Cause.** Without recovery points, all statements expire whatever the window, so none of a generation before the restore's remained for `SeriesReader` to continue at.
It then went through the remaining snapshots, and required those of the earlier generations too.

**Fix.** The reader takes the first snapshot from the restore's generation on from the permanent history, if that shows that recovery points were off from the switch until that snapshot.
It fails if that snapshot was deleted. If points were on in between, or a history record is damaged, it decides as before.

**Cost.** While it enters such a series, each search reads the history.

**Tests.** feed `TestFeedEntersAStandbyWithoutRecoveryPoints` and `TestFeedStopsAtAnExpiredPointAfterTheRestoreOfAStandby`.

# 2710-2712: The feed listed a drill, repeated cuts, and skipped a failback

**Found by** an independent model that tested the fixes of bugs 2652 to 2654, which caused all three. In each case the feed exited with 0.

| Bug | Trigger and symptom | Cause and fix |
|---|---|---|
| 2710 | A standby restored a snapshot in a drill, and again after a lost site. The feed listed the drill's transactions. | `selectFirstRestore` went back over earlier restores of the same or a later cut. That is undone. |
| 2711 | B restored A, A took the data back, and B restored the first cut again. The feed listed B's old cuts a second time. | The same |
| 2712 | B restored A, A took the data back, and C restored the cut that B had. The feed went from B to C without A's payments. | `isRepeatedRecovery` checked for a failback only if C had a later cut. It now always does. |

**Cost.** Bug 2654 is open again. The feed warns there and does not fail: a failure would also stop the runbook's lost site for every standby that has had a drill, and no flag says which case it is.

**Tests.** feed `TestFeedOmitsADrillOfTheCutThatAStandbyRestoresAgain`, `TestFeedRepeatsNoCutAfterASecondFailover` and `TestFeedListsTheCutsOfASourceThatTookItsDataBack`.

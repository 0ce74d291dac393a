# 2652-2654: The feed missed the payments of a cluster that replaced its own

**Found by** an independent model that tested the clients and connectors. In each case the feed exited with 0, or `--follow` kept waiting.

| Bug | Trigger and cause | Fix |
|---|---|---|
| 2652 | B restored A, and was given up. C restored A again. Only restores of the feed's own cluster counted, and no path led from B to C. | A restore of a cluster that the feed's own has restored, directly or not, counts if it is the later of the two. `--source-cluster` enters C directly, unless A has taken the data back in between. |
| 2653 | `--source-cluster` named the feed's own cluster, and a standby had been initialized before the loss. The flag declined every series that had started before the position. | It declines a cluster only if its last restore precedes the position too. |
| 2654 | B restored A, A took one more cut, and B restored the same cut again. The feed entered B at the first restore after its position. | None. The feed warns that it omits the earlier restore's cuts. |

None of these ends a feed whose cluster runs, and none needs a new record, unlike the attempts of bug 2240.

**Cost.** A drill of a former cluster's cut now counts like a drill of the feed's own: while it has later cuts, a stop of the feed's cluster ends the feed with 1.

**Open until 0.4,** which [no longer guesses](../take-over.md). 2654, whichever cut B restores the second time: the records are those of a standby after a drill. Including the preceding restores of the same or a later cut
caused [bugs 2710 and 2711](2710-feed-listed-drills-and-repeated-cuts.md), and was undone.

**Tests.** feed `foreign_restores_test.go` and `TestFeedTakesNoEarlierRestoreForADrill`.

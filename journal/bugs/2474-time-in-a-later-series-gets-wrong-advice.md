# 2474: `revert --from @TIME` was refused with wrong advice after a new series

**Found by** an independent model that tested the clients and connectors.

**Symptom.** For a time in the cluster's current series, the refusal named another repository, or two cuts of which neither was the right one.

**Cause.** `revert` resolved times in the series that has the cluster's id, which is its first. The checks for a gap in that series ran before the check for a later one.

**Fix.** The check for a later series comes first, for every command. `revert` uses the live series, and the former rule only if that has no candidate.

**Test.** `TestTimeInALaterSeriesSelectsTheCutOfThatSeries`.

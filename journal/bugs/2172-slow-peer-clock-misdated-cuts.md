# The slow clock of one peer misdated cuts

**Found by** an independent model that tested wrong clocks.

**Symptom.** With one node down and another 20 s behind, a restarted coordinator with a correct clock dated its cuts 19 s early. They hid the
correct recovery points of those times, so `@TIME` returned data that was written later.

**Cause.** With two clocks that differ, a group's time is the earlier one. That is a lower bound, but the coordinator took it for the time of a majority.

**Fix.** `snapshot.wallClock` uses both bounds. If they are far apart, a clock before the catalog's last cut is wrong. Otherwise it uses the local clock, unless that leads by
over a minute and by more than the time since the last cut. It keeps the decision during the term. Recovery points expire by the lower bound (`Clock.MaxWallLead`).
Always using the local clock was rejected: a fast coordinator would date cuts, and take scheduled snapshots, a year ahead.

**Tests.** snapshot `TestWallClockSelectsTheCorrectTime`; catalog `TestPointsExpireByTheTimeThatAMajorityHasReached`.

**Limit.** Two clocks that are both after the last cut do not show which one is wrong. A coordinator's own error is then followed, within the bound above.
A peer that is over a minute behind is followed if the time since the last cut is between its error and twice that.

**Cost.** While the two clocks differ, recovery points are kept longer by their difference.

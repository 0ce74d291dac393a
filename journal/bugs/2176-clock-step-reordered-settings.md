# A clock that was set back made a change of the settings look older

**Found by** an independent model that tested wrong clocks, as a lead from reading the code. It was not run on a cluster.

**Symptom.** A recovery of the system group could prefer an earlier policy, recipients or signing keys to the last ones.

**Cause.** `Settings.AdoptNewer` orders changes by `ChangeTimes`, which were plain readings of the coordinator's clock.

**Fix.** Each change is dated after the previous change of that part.

**Test.** catalog `TestChangeAfterTheClockWasSetBackIsTheNewerOne`.

**Cost.** None.

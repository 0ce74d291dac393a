# 2320: A time selected an older cut after a change to an outdated copy of the repository

**Found by** an independent model that tested the fix of bug 2266. It copied the repository, let the cluster cut in the original, and then changed the setting to the copy.

**Symptom.** `snapshot dump @TIME` and `restore @TIME` exited with 0 and lacked a write that a cut before that time had in the original. Release 0.3.0 has it too.

**Cause.** The fix of bug 2266 asked only whether the former series is in this repository. An outdated copy has that series, but not its last cuts.

**Fix.** The time is refused if the head of the former series precedes the last cut that the next series names. The feed uses the same rule, `Statement.LacksCut`.

**Limit.** A repository that the cluster has left for good has no later series. That is bug 2420.

**Test.** `TestTimeIsRefusedIfAnOutdatedCopyLacksTheLastCuts`.

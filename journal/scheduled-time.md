# Selecting the snapshot of a scheduled time

**Problem.** A scheduled snapshot is cut 1 to 2 ms after its time, or later after aborts. Without recovery points, `@MIDNIGHT` read the previous one (bug 1160).

| Option | Verdict |
|---|---|
| Let `@TIME` accept a cut shortly after the time | It could restore the very write that an operator wants to undo. |
| Infer the scheduled time from the cut time and the interval in the history | Wrong for a cut that is more than an interval late. Kept for manifests of 0.2, which have nothing else. |
| Record it in the history's event | Earlier releases encode events again from their decoded form, so a new field breaks the hash. |
| Record it in the manifest | Chosen. The history finds the two candidates, and their manifests decide. |

Release 0.1 neither aligned its schedule nor recorded a kind, so its snapshots have no scheduled time. `scheduled@TIME` reads the whole history, one GET for each record.

The refusal of `@TIME` ignores safety snapshots as the next cut, or a time that a restore accepted would be refused afterwards. It counts a FAILED
snapshot. Recovery points that were taken during a restore cover their period; `restore` refuses such a time by its own rule.

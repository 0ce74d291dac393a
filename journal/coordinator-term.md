# The coordinator's term under a slow system group

**Problem.** The end of a coordinator's term aborts the running export, and a successor reuses none of its pieces. A full export at the
customer's size lasts many minutes, so anything that ends the term every few minutes prevents snapshots. The review had found one cause:
a system command that stayed undecided for 1.5 s.

`TestExportSurvivesSlowSystemGroup` blocks one member's export, delays the voters' log writes and commits four commands. It showed three causes,
and the old code lost the attempt to each:

| Delay | Cause | Change |
|---|---|---|
| Two writes of 1.6 s on every voter | The proposal ended as unknown, which must end the term | Proposals of the system group have no deadline. The coordinator waits until the entry is applied or replaced, or the term ends. |
| Six writes of 0.4 s on the coordinator | A slow disk hands over all leaderships | The system group stays. It is off the write path, so its latency matters less than the export. |
| One write of 5 s on both followers | The leader lost its quorum and stepped down | The term outlasts the Raft term by up to 5 s while no other node leads, and the last leader campaigns first. |

With every log write of three loaded nodes delayed by 1.1 s, the old code completed no snapshot in 90 s. Now
`TestSnapshotCompletesWhileAllDisksStaySlow` takes 15 to 18 s in all (4 runs).

A term that continues is as safe as a frozen coordinator: commands are fenced by the stored term, which is compared again after the election,
and answers need a quorum check. The 5 s keep a cut-off coordinator within the 10 s for which its successor deletes a failed attempt's objects.
The simulator has the same rule; a term outlasted 242 elections in 10,000 seeds, which all passed.
The price is that a cut-off coordinator runs its tasks for 5 s longer. It accepts no request meanwhile.

Options not built:

| Option | Why not |
|---|---|
| Resend the command after 1.5 s, with a sequence number against duplicates | If every commit takes over 1.5 s, no resend is ever answered, and each adds load |
| A successor adopts the running export | It needs the members' claims and pieces in the catalog. It is the only cure for a coordinator that dies or stalls for 2 s. |
| Longer election timeouts for the system group | They would slow every coordinator failover, and a starved machine can miss any timeout |

The soaks that lost their coordinator at a load average of 2,400 were not repeated. A machine so starved that no voter hears another for
seconds still has no coordinator.

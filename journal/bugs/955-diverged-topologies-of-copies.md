# Copies from before and after the switch of a restore can quarantine voters (open)

**Found by** a model that repeated the test of bug 954 on loaded cores.

**Symptom.** The voters' disks were copied during `FENCING`, and another disk after the switch. In some starts from the copies, voters quarantined their state with "malformed shard list", and the system group lost its majority. The quarantined data stays on the disks.

**Cause.** The later copy and the system group give the same version numbers to different topologies. A voter that has taken the later copy's cannot apply the system group's next delta, which is for the old generation.

If the later copy starts 5 s after the voters, it is quarantined itself, the restore fails, and no shard serves until `restore --replace`.

The quarantine of voters showed in 2 of 20 runs before the fixes of bugs 847 and 954 too.

**Attempt.** With a merge of the whole topology in place of the delta, no voter was quarantined in 20 runs. But in two the restore failed, and its rollback erases the new shards, after the later copy has erased the old ones. The change was dropped.
A fix needs the nodes to agree on one history before any of them follows a topology.

**Test.** `TestKnownIssueTopologyOfALaterCopyRejectsTheSystemGroupsDelta`.

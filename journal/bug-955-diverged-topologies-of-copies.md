# Copies from before and after the switch of a restore can quarantine voters (open)

**Found by** a model that repeated the test of bug 954 on loaded cores.

**Symptom.** The voters' disks were copied during `FENCING`, and another disk after the switch. In some starts from the copies, voters quarantined their state with "malformed shard list", and the system group lost its majority. The quarantined data stays on the disks.

**Cause.** The later copy and the system group give the same version numbers to different topologies. A voter that has taken the later copy's cannot apply the system group's next delta, which is for the old generation.

**Test.** `TestKnownIssueTopologyOfALaterCopyRejectsTheSystemGroupsDelta`.

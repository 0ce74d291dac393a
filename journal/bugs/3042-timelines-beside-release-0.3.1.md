# Timelines ignored what release 0.3.1 had done

**Found by** an independent test of the first version of timelines, on real processes. No release had these.

| Symptom | Cause | Fix |
|---|---|---|
| Accepted disks and a later node both served after 0.3.1 had moved the repository. | That release records a move only in `successors`. | An acceptance of disks from before the upgrade follows it, and supersedes each stopped cluster there. |
| An acceptance in a clone superseded its running original. | A clone that 0.3.1 had separated shared the register of its original. | A scope of that release names a register of its own. |
| Nodes never served after a recovery whose coordinator ran 0.3.1. | Only this release ends the wait in the topology. | Before the finalized upgrade, the proposer waits before it commits. |
| A copy that was accepted beside a running original of 0.2.1 superseded it. | That release claims no incarnation, so it looked stopped. | Such disks start a register of their own. |
| A timeline that was appended after an outage left later nodes in another repository serving. | The late append overwrote the entry of the move, and a disk that found no reason to wait started no timeline at all. | It follows the move first, and an acceptance always counts if the records are unreadable. |
| An accepted source served beside the cluster that had taken over from it. | The running coordinator had the node id of a member, so the source took itself for a copy. | The cluster id must match too. |

**Tests.** `TestLegacyScopeHasItsOwnRegister` and `TestTimelineBeforeTheFinalizedUpgradeFollowsAMoveOfTheEarlierRelease` cover the first two, and `TestTimelineOfAnotherClusterRevokesAnAcceptance` the last. `TestTimelineThatIsAppendedLateFollowsAMoveOfTheRepository` covers the late append. The finder's scripts ran all six.

# Timelines ignored what release 0.3.1 had done

**Found by** an independent test of the first version of timelines, on real processes. No release had these.

| Symptom | Cause | Fix |
|---|---|---|
| Accepted disks and a later node both served after 0.3.1 had moved the repository. | That release records a move only in `successors`. | An acceptance of disks from before the upgrade follows it, and supersedes each stopped cluster there. |
| An acceptance in a clone superseded its running original. | A clone that 0.3.1 had separated shared the register of its original. | A scope of that release names a register of its own. |
| Nodes never served after a recovery whose coordinator ran 0.3.1. | Only this release ends the wait in the topology. | Before the finalized upgrade, the proposer waits before it commits. |
| An accepted source served beside the cluster that had taken over from it. | The running coordinator had the node id of a member, so the source took itself for a copy. | The cluster id must match too. |

**Tests.** `TestLegacyScopeHasItsOwnRegister` and `TestTimelineBeforeTheFinalizedUpgradeFollowsAMoveOfTheEarlierRelease` cover the first two, and `TestTimelineOfAnotherClusterRevokesAnAcceptance` the last. The finder's scripts ran all four.

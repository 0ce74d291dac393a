# A fenced side resumed after it had rebuilt its voters

**Found by** an independent model that tested the membership fixes. After `--rebuild-after`, the cut-off side returned old values again.

**Cause.** Reaching all voters counted as proof that no recovery had happened, although the survivor was no voter any more.

**Fix.** That proof also needs every listed node to be up. A fence names its author, and counts unless that node accepts the coordinator.

**Cost.** The coordinator reads the fence every second while a node is down.

**Test.** membership `TestCutOffSideIsFencedAfterItHasReplacedTheSurvivingVoter`.

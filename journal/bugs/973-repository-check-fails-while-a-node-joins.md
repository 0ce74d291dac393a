# The check of a repository failed while a node joined

**Found by** an independent model that tested the operator's tools.

**Symptom.** `snapshot settings --repository` was refused as invalid: "does not work: node 6: ... the method has no handler yet".
It was also refused if a node froze just before. `init` uses the same check.

**Cause.** `checkRepository` called each node that was up once, and blamed the repository for any error. A joining node is up before it has
registered its handlers, and a failed node until it is marked down.

**Fix.** A call without an answer is repeated until the node answers, is marked down, or the check's 20 s end. An error that the node returns
is still final.

**Cost.** A node that stays up and unreachable delays the refusal by 20 s.

**Test.** snapshot `TestRepositoryCheckWaitsForAJoiningNode` and `TestRepositoryCheckSkipsANodeThatIsMarkedDownMeanwhile`.

# `init` succeeded although a node had not tested the repository

**Found by** an independent model that tested the operator's tools.

**Symptom.** A node that could not reach the repository paused for 7 s during `init`, which exited with 0. Separately, with a frozen node
`snapshot settings --repository` took 20 s and left its test object.

**Cause.** The check skips nodes that are down, and `init` did not look for any. A call to a frozen node did not end when that was marked down.

**Fix.** The `init` that forms the cluster repeats the check until no node is down before or after it, and fails after a minute.
A call ends when its node is marked down, so the change of repository took 4.3 s.

**Limit.** A repeated `init` still skips nodes that are down, because provisioning tools run it on clusters in any state.
cmd/stillpoint `TestKnownIssueRepeatedInitSkipsANodeThatIsDown` shows it.

**Cost.** `init` exits with 1 if a node dies while it runs, although the cluster serves.

**Test.** cmd/stillpoint `TestInitRepeatsARepositoryCheckThatSkippedANode`, and snapshot `TestRepositoryCheckSkipsANodeThatIsMarkedDownMeanwhile`.

# 2273: The advised repetition of a release failed

**Found by** an independent model that tested the operator's procedures.

**Symptom.** While the repository was unreachable, `snapshot hold --release` said to repeat it until it succeeds. Each repetition exited with 1, because there was no such hold.

**Cause.** The client refused a hold that the cluster did not list, and the first run had removed it.

**Fix.** The coordinator waits for the publication, and accepts the repetition if the history has that release. Accepting every unknown hold would have hidden a mistyped reason.

**Test.** `TestDeleteAndPruneKeepWhatOthersNeed`.

# 2655: `feed --from latest` selected a snapshot of the former repository

**Found by** an independent model that tested the clients and connectors.

**Symptom.** With `--from-repository`, `--from latest` gave older values and repeated ids to a consumer that had loaded `snapshot dump latest`. `--from @now` was refused.

**Cause.** `--from` was resolved in the former repository, and in the current one only after "not found".

**Fix.** `latest` and `@now` are resolved in both, and the later cut counts. A time that the former repository does not cover is resolved in the current one.

**Test.** audit `TestFeedStartsAtTheNewestCutOfBothRepositories`.

# 2203: `feed` omitted ids across a restore

**Found by** an independent model that tested recovery.

**Symptom.** If the first cut after a restore came later than `--transaction-retention`, the feed lacked ids and exited with 0.

**Cause.** The check for retired buckets was skipped for cuts of different generations.

**Fix.** The feed also stops if the later cut's oldest bucket was opened after the earlier cut, and not brought by the restore. The restored cut's header
would be exact, but a cut names no parent once it has its own bases.

**Cost.** After the restore of a cut that is newer than the feed's position, it can ask for `--allow-missing-ids` although no id is missing.

**Test.** `TestFeedRefusesACutThatHasRetiredIDsFromAfterARestore`.

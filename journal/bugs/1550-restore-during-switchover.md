# A restore during a switchover made the former primary diverge

**Symptom.** Found by an independent test. A restore that started within a second of `standby switchover` reported COMPLETE, but the new primary lacked it. The former primary could then follow on the restored contents, and a switchover back lost acknowledged payments.

**Cause.** Each command checked for the other long before its own commit. The former primary also trusted its final cut to describe its shards, whatever had happened to them since.

**Fix.** Both checks are part of the commits (`Update.CheckTopology`). The final cut counts only with the same generation and recovery terms, and `standby start` waits for a running restore.

**Test.** `TestRestoreAndSwitchoverExcludeEachOther`.

# Retention deleted the snapshot that `latest` stood for

**Found by** an independent model that tested the operator's tools.

**Symptom.** A snapshot from a cancelled restore was the latest. With `--keep-last 1`, a snapshot during the next restore displaced it.

**Cause.** `latest` knew that the cuts of a failed restore count again, and retention did not.

**Fix.** Both use one predicate.

**Test.** catalog `TestRetentionKeepsAReinstatedSnapshotThatIsTheLatest`.

# 2045: "Lost site" dropped the auditor's key

**Found by.** an independent model that followed the runbook.

**Cause.** The section gave `init` one recipient, and a cluster takes over those of a restored cut only if it has none.

**Fix.** The section gives none. A restore also warns of each recipient of the cut that the cluster lacks; adding it would undo a rotation.

**Test.** `TestRestoreNamesARecipientThatTheClusterLacks`.

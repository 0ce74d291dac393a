# `repository delete` as root made a live cluster's snapshots unreadable

**Found by** an independent model that tested the operator's tools.

**Symptom.** Root deleted a former cluster's snapshot in a shared directory. The unprivileged servers of the live cluster then failed every restore,
and their scrub failed every snapshot.

**Cause.** The command created `deletions/` as a private directory of root.

**Fix.** `repository hold` and `delete` read their keys, and then continue as the owner of `clusters/`, which a server has created.

**Test.** security `TestRootLeavesTheRepositoryToItsOwner`.

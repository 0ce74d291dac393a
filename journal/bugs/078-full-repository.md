# A full repository could not expire its recovery points

**Found by** an independent model that tested backups. After the file system had stayed full, a shorter window and `prune` failed with ENOSPC.

**Cause.** Statements of failed attempts used the reserve until it was below what an expiry had to leave.

**Fix.** An expiry may use the last of the reserve, as a deletion does, and the test of the permission to delete needs no free space.

**Tests.** repository `TestExpiryMayUseTheLastOfTheReserve`.

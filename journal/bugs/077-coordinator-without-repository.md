# Recovery points stopped if only the coordinator lost the repository

**Found by** an independent model that tested backups. No point was taken for 90 s, although four of five nodes had the mount.

**Cause.** No attempt starts while statements fail, so nothing blamed the coordinator.

**Fix.** While statements fail, the coordinator tests the repository every 3 s. If it fails and another voter passes, it marks itself slow, which
moves its roles away. An outage of the repository itself moves nothing.

**Tests.** snapshot `TestPointsContinueWhenTheCoordinatorCannotReachTheRepository`.

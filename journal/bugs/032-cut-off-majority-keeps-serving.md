# A cut-off majority served a replaced shard

**Found by** an independent model that tested the documented limits. After a restore or `shard recover`, the old leader returned stale values and acknowledged 50 of 50 writes.

**Cause.** A shard needed nothing but its own majority.

**Fix.** A node serves only under a lease of 10 s, counted from its request, from the coordinator or the repository. Both commands publish their topology version as a fence, and wait 12.5 s. A coordinator that cannot reach every voter reads the fence before it grants, so a replaced system group stops too. `models/backup/lease.pml` has the protocol without that last step, and four mutants. The first version took any change of a lost node's topology entry for its return, so a slow mark during the wait failed the recovery; the fence now carries the failure time.

What remains: a side that has the system group's majority and cannot read the repository. Its nodes receive exactly the messages of a run in which the other nodes and the repository are merely down, and in that run they must serve (a minority failed). So no rule on that side can stop them, and the other side cannot tell them from dead nodes, for which the command exists. The override flags for an unwritable repository, and a missed change to another repository while the former is unwritable, leave no channel to the cut-off side either. The lease also assumes that monotonic clocks run, so a suspended VM keeps the rest of its lease. In each case the nodes keep their writes (bug 31).

**Cost.** A node without both coordinator and repository stops after 10 s. Each command takes 12.5 s longer, during which a restore answers `LOADING`. Each node calls the coordinator every 2 s, and each request reads the monotonic clock; neither was measured. It needs cluster version 3. The simulator has no leases.

**Test.** membership `TestCutOffMajorityStopsBeforeItsShardIsReplaced`.

# An empty replacement server joined a copy through a stale seed

**Found by** a model that followed up an independent model's lead. A drill copy ran at the address of a removed seed, which was still in production's `--join`. A wiped server of production, with `--cluster`,
joined the copy in 2 of 4 starts. A write that it acknowledged was then only in the copy. Release 0.2.0 does the same.

**Cause.** The server joined through the first seed that answered, and a copy has the cluster id of its original.

**Fix.** A server does not join through a member that has forked and has another `--join` list, while a seed in another fork has its own list. Refusing all such members was rejected: no server with another list could then join a cluster that has once moved.

**Cost.** One more call for each join. With another list than that of a cluster that has moved, a silent seed delays the join by up to 2 s.

**Open.** The server still joins the copy if no seed with its list answers. It then equals a server that is added to a moved cluster with an outdated list.

**Test.** membership `TestEmptyServerIgnoresACopyAtAStaleSeedAddress`, `TestKnownIssueEmptyServerJoinsACopyWhileItsOtherSeedsAreSilent`.

**Further limit.** An independent model that tested the fix found that the other seed must run 0.2.1 and have exactly the same list. `checkSeedInstance` drops the error of an older seed,
and `handleSeeds` uses `slices.Equal`, not `hasEqualSeeds`. A change of both passed its unit test, but had no clean run of the membership tests, and was left out.

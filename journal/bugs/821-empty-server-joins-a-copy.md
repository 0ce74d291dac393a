# An empty replacement server joined a copy through a stale seed

**Found by** a model that followed up an independent model's lead. A drill copy ran at the address of a removed seed, which was still in production's `--join`. A wiped server of production, with `--cluster`,
joined the copy in 2 of 4 starts. A write that it acknowledged was then only in the copy. Release 0.2.0 does the same.

**Cause.** The server joined through the first seed that answered, and a copy has the cluster id of its original.

**Fix.** A server does not join through a member that has forked and has another `--join` list, while another seed may belong to the original. That is a member outside that fork, or a silent address that the fork's topology lacks.
The server reads the fork from a seed's topology, which every release sends. A member that does not answer the check, or is relocating, is asked again. A refusal is logged at once; it took about 30 s.
A silent seed does not count if the fork lists the server's own address, so a wiped or quarantined member returns without an operator.

**Failed attempts.** The first version required the other seed to run 0.2.1 and to have exactly the server's list, as an independent model showed. With lists that name only the other servers,
4 of 8 empty servers still joined the copy, and 8 of 8 while production was paused. Now 0 of 16 do. The second version counted every member, so a seed of an unrelated cluster would have blocked the join.
It also took a timeout of the check for "no fork". Refusing all forked members was rejected: no server with another list could then join a cluster that has once moved.

**Cost.** One more call for each join, and a second topology from a seed of 0.2.0. The rest concerns only a cluster that has once moved, and a server whose list none of its seeds has.
It fetches the topology of each seed, and a silent one delays it by up to 2 s. At a new address, it waits until each seed that is no member answers, or is removed from `--join`. It also waits while a seed runs that has missed the move.

**Open.** The server joins a copy if all its other seeds are empty servers or listed by the copy, or if the copy has its list. It then equals a server that is added to a moved cluster. The same holds if the copy lists the server's address and the other seeds are silent.
A copy that has only run 0.2.0, and a volume clone at the original's addresses, have no fork.

**Test.** cluster `TestForkedSeedIsRefusedWhileAnotherSeedIsOutsideItsFork`, `TestForkedSeedIsRefusedWhileASeedThatItDoesNotListIsSilent`, `TestSeedThatDoesNotStateItsForkIsRefused`, `TestKnownIssueEmptyServerJoinsACopyThatHasAllItsSeeds`;
membership `TestEmptyServerIgnoresACopyAtAStaleSeedAddress`, `TestEmptyServerIgnoresACopyWhileItsOtherSeedsAreSilent`.

# 2083: pages of the manual contradicted each other

**Found by** an independent model that listed the promises.

**Cause.** Fixes had updated one page and not another.

**Fix.** Each pair was compared with the code, and the stale page corrected: what a restore verifies, times in a gap, who needs an identity file, the conditions of
`status --check`, PARTIAL cuts, overwritten objects, two admin routes, the readers of 0.2, the memory of the sizing examples, and `stillpoint_disk_nearly_full`.
Where the product misses the stronger statement, that statement stays, and the README lists the fault.

A second comparison of all twenty pairs found four with a remainder, and closed them: the time of a restore from checkpoints had no measured range or link to its known issue,
the help of `status --check` omitted partial transactions, that of `init` a node that is down, and the restart in membership.md a stall. The time above 1.5 GB is still unmeasured.

**Test.** `TestReferenceMatchesTheHelpTexts` keeps the help texts and docs/cli.md equal. The other pages have none.

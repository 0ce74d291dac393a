# A quarantined server of a copy joined production

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. The server had the address of a dead node of production, which then took 5 to 20 of 20 writes that were sent to the copy.

**Cause.** Production still called that address, so the server quarantined its disk. It then followed production's invitation, because a copy has the same cluster id.

**Fix.** A quarantined server without `--cluster` ignores an invitation if its `--join` names a server that the inviter's does not.

**Cost.** Such a server can rejoin only through its own `--join`, so one whose only seed is obsolete stays out.

**Open.** The server still joins production if it is the copy's only seed (20 of 20 writes), or, by reading, if it has `--cluster`. Keeping the mark of a copy across the quarantine was not tried.

**Test.** cluster `TestQuarantinedServerIgnoresAnInvitationWithOtherSeeds`, `TestKnownIssueQuarantinedOnlySeedOfACopyFollowsAnInvitation`.

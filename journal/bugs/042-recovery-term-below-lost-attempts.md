# A re-formed shard had a lower term than its lost attempts

**Found by** an independent model that tested power loss and outdated survivors.

**Symptom.** If the lost nodes had restarted while the survivor was down, 15 to 35 of 60 partial transfers were unlisted, and keys of
healthy shards stayed locked.

**Cause.** A restart can raise a term to the Unix time in milliseconds, and the recovery added 2^20 to the terms that it knew. Lost attempts
then looked like those of the re-formed shard.

**Fix.** The term is at least the present Unix time in milliseconds. For lost nodes whose clocks were ahead, it is also raised above every
attempt of that home in any shard's votes and evidence; that part needs cluster version 3. The search before the recovery no longer looks at
terms.

The same unknown terms made `complete_index` too high: it included the survivor's uncommitted entries unless a later leader was known. It
now counts only committed entries and those of the cut, and none of a cut that precedes an earlier recovery. The report can so list a few
more transactions.

The suggested time plus 2^20 was not used: for 17 minutes it would be above the term to which a restart moves, which detects rolled-back
disks.

**Test.** `TestAttemptsOfAnUnknownTermAreReportedAndRaiseTheTerm`, `TestRecoverySkipsWhatOnlyTheLostNodesMayKnow`,
`TestBackupFromBeforeAnEarlierRecoveryProvesNoIndex`.

# Terms were reused after a clock had been ahead

**Found by** an independent model that tested clocks.

**Symptom.** One start with a clock that was a day ahead hid a later divergence. The node with the given-up writes led, and 29 of 60 keys lost acknowledged writes.

**Cause.** A restarted replica skips to the wall time only if its term is lower. With terms ahead of the clock, both histories used the next term. By the code, the terms after `shard recover` are ahead too, and log sequences left no gap.

**Fix.** If a stored term or the log is ahead of the clock, a run starts at one of about 69,000 random distances beyond them. An accepted or forked disk then skips further than 64 such runs. A starting node also counts a lower term of a rolled-back witness as a divergence.

**Tests.** multiraft `TestRolledBackDisksReuseNoTermAfterAClockWasAhead`; rollback `TestAcceptedRunExceedsTheLostOnesWhileTheLogIsAheadOfTheClock`.

**Cost.** While terms are ahead of the clock, they are unique only with high probability.

**Limits and alternatives.** If the clock was ahead only in the lost history, that has the higher terms. A holder that returns without a restart then wins an election, and the other nodes stop as diverged.

# 2502: A later node was not fenced if it froze within a second of a change of repository

**Found by** membership `TestLaterNodeThatMissedAnAcceptanceDoesNotServe/InAnotherRepository`, in one run. No release has the register.

**Symptom.** The later node served the given-up data after the acceptance.

**Cause.** The coordinator wrote the entry that leads to the new repository ([bug 2304](2304-later-nodes-in-another-scope-are-not-fenced.md)) only in a loop that sleeps for a second, also at the start of each term. The move, a join, a removal and the freeze took 0.9 s.

**Fix.** The command writes the entry before it answers. The loop still repeats a write that fails.

**Test.** membership `TestAcknowledgedMoveHasItsSuccessorInTheFormerRepository`.

**Cost.** A move away from a repository that hangs answers up to 5 s later. The move itself applies at once.

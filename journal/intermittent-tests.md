# Finding intermittent test failures

**Problem.** Single failures of three tests each failed a whole CI run, and none recurred in plain repeats.

**What did not work.** Repeats of `test/promises` found nothing in 34 runs, which took up to five minutes each. The first guesses for the
upload after a restore, a chain limit and a leader change, were wrong: with forced leader changes the restores uploaded under 8 kB.

**What worked.** Making the rare timing common in a scratch build, or overloading the cores, and then running each suite once.

| Method | Tests that it showed to be wrong |
|---|---|
| A recovery point forced into the setup | The count of uploads after a restore included a regular merge: 5 to 8 MB in 3 of 3 runs |
| Overloaded cores | A test of a locked bucket passed only within 5 s of the first claim, which is then overwritten |
| Recovery points every second, under load | Tests of staging met a checkpoint; `os.RemoveAll` raced with the renewal of a register |
| A delay of up to 1.5 s before a third of the commands, under load | A test allowed one attempt, which a stall of 40 ms aborted. Five more had that form. |
| A scheduled snapshot every 11 s | None in `test/promises` |

The key-history checker failed on a round with one cut. One cut is right there: after a crash of all servers, backups wait 12.5 s.

**The incarnation.** With polling alone, the last node learned of the first claim after the first snapshot in 9 of 60 starts, and up to
194 ms after the first node. With the delayed negative answer of `incarnation.Listen`, that happened in none of 60, and the gap was at most 1 ms.

# 2084: Commands misread their input silently

**Found by.** an independent model that used the commands as a new user.

**Fixes.**

| Input | Now | Test |
|---|---|---|
| A second CSV header, or an empty input | An error | `TestMalformedFileIsRefused` |
| A users file with CR line ends | Is read | `TestUsersFileMayHaveCarriageReturnsAsLineEnds` |
| `dump --output x.csv` | Writes CSV | `TestExtensionOfTheOutputSelectsTheFormatOfADump` |
| `diff --exit-code` that selects no key | Exits with 1 | `TestDiffWithExitCodeFailsIfItComparesNoKey` |
| `--except-user` with an unknown user | An error | `TestConfinedUserSeesNoOtherKey` |
| A read or hold of a time over 70 s after the last recovery point | An error, as for a restore | `TestReadRefusesATimeLongAfterTheLastRecoveryPoint` |
| `dev` with an exported `STILLPOINT_REPOSITORY` | Ignores it, with a warning | `TestDevIgnoresAnExportedRepository` |

**Wrong guess.** The check of the time was first put into `Selector.Resolve`. Three tests showed that its callers rely on "the newest cut at or before", so it is a separate check of the commands.

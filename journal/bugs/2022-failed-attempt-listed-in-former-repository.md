# 2022: A FAILED attempt was listed in the former repository

**Found by.** an independent model that tested the repository.

**Cause.** A change of repository or series failed a decided attempt, although its statement and manifest might be stored.

**Fix.** Such an attempt ends as UNCONFIRMED, and the request takes another. Writing a failure record cannot work, because the former repository is usually unreachable at that time. Earlier releases treat the state as final.

**Test.** `TestDecidedAttemptOfALeftSeriesIsNotReportedAsFailed`. `TestNewRepositoryEndsADecisionThatCannotBePublished` had expected FAILED.

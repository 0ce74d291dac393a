# `shard recover` lists wide transactions that no shard has applied (open)

**Found by** an independent model that tested the fixes of bugs 404 to 408.

**Symptom.** Recoveries under transactions of eight shards listed 2 to 6 ids with `is_pending`, and so marked later cuts. All were absent as a whole.

**Likely cause.** Since bug 408, a shard can have an intent without the write set. The search lists that as it did before bug 53, and only a commit
or a redo that knows the write set clears it.

**Status.** No fix was tried. It errs on the safe side, and the manual says to read the keys before a repair.

**Test.** `TestKnownIssueAbsentWideTransactionIsListed`.

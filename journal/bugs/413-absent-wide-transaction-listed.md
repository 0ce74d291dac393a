# `shard recover` listed wide transactions that no shard had applied

**Found by** an independent model that tested the fixes of bugs 404 to 408.

**Symptom.** Recoveries under transactions of eight shards listed 2 to 6 ids with `is_pending`, and so marked later cuts. All were absent as a whole.

**Cause.** Since bug 408, a shard can have an intent without the write set. The search lists that as it did before bug 53, and only a commit
or a redo that knew the write set cleared it. The search after the redo could also list the intent of a new transaction that was then aborted.

**Fix.** The redo reads the states of each listed pending attempt. It clears one that its healthy home has staged and that no participant has applied, because the home then decides it
from the votes that exist. The later search ignores the intents of re-formed shards, since the redo has decided all older ones.
An attempt that its home aborts between the plan and the redo stays listed, because its participants are then unknown.

**Test.** `TestAbsentWideTransactionIsNotListed`.

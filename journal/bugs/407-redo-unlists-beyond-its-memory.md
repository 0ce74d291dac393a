# Transactions beyond the memory of a redo were neither completed nor listed

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** Of 1,600 lost transfers with receipts of 100 KB, 272 stayed partial under `--memory 512MiB`. The report had only `unlisted_until`, where it had listed every id before.

**Cause.** The search leaves each transaction with a write set to the redo, which dropped those that did not fit.

**Fix.** The last third of the redo's memory takes large write sets only without their writes, so that their missing parts are listed.

**Test.** `TestRedoListsTheTransactionsWhoseWritesExceedItsMemory`.

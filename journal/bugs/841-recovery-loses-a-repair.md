# A recovery lost a repair, and left later cuts unmarked

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** After `--confirm-repair`, a shard was loaded from a marked cut. The transaction was partial again, the report was empty, and the next snapshot had no mark.

**Cause.** The first redo had sealed the transaction, so no later one finds it. Nothing recorded when the repair was confirmed.

**Fix.** Reports keep `repair_time`. A recovery or a start from copies that may lack earlier writes takes the former findings over as in bug 840, which marks cuts again.

**Test.** `TestRecoveryThatLosesARepairListsItsTransactionAgain`.

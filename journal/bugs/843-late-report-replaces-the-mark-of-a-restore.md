# The end of a recovery removed the mark of a restored cut

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** A marked cut was restored during a redo. Later snapshots had its partial transaction without `may_have_partial_transactions`.

**Cause.** The report became final after the restore, and overwrote the mark with that of the replaced generation.

**Fix.** A report marks only the current generation, on the condition that the mark has not changed meanwhile.

**Test.** `TestRecoveryOfAReplacedGenerationKeepsTheMarkOfTheRestoredCut`.

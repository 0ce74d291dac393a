# A start from copies hid a partial transaction whose evidence was retired

**Found by** a model that followed earlier testers' leads on `shard recover`.

**Symptom.** One of four disks was copied 12 minutes after the others. The cluster served half of a transaction, the report was empty, and the next snapshot had no mark.

**Cause.** The search found that evidence was missing, but the redo stored only the transactions that it listed.

**Fix.** The report has `unlisted_until` if a shard has retired evidence from after the newest evidence of any copy. The transaction stays partial, because its write set exists nowhere.

The first version also marked copies of one instant of a busy cluster. In 28 of 240 reads, a replica had not replayed its log, so its evidence looked old. A copied node now waits for the replay, for at most 5 s.

**Cost.** That evidence is the only bound on the instant of a copy. If a node has had no transaction across shards for 10 minutes, cuts can be marked although nothing is partial. Copies of a cleanly stopped cluster are not affected.

**Test.** `TestCopyFromBeforeRetiredEvidenceGivesATimeRange`.

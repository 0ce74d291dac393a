# The salvage copy lacked writes of healthy shards

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** The last acknowledged transactions were missing from shards with a majority if their ids belonged to a lost shard.

**Cause.** They were pending intents, and the survivor of the home lacked the staged record, which the reader took for an abort.

**Fix.** A record that an incomplete home lacks counts as committed, as a missing vote already did, unless the shard has granted a later
attempt of the id. The fix is in the reader, so it covers existing copies. A transaction that was running at the loss can so appear in the
copy, and a transfer can be incomplete there, as documented.

The first version also committed such intents on incomplete shards. Simulator seed 16009 then found refused transactions in the copy, whose
aborts the survivor lacked, so the rule covers only shards with a majority.

**What stays open.** The copy has every acknowledged write of the healthy shards, and so half of each transfer whose other shard is lost. Leaving that half
out would break the first promise. Adding the other needs the redo of bug 53, which runs in the logs of re-formed shards, so `shard recover` before the
restore gives a consistent safety snapshot instead. The copy's manifest has `may_have_partial_transactions`, and its readers print a warning.
`TestKnownIssueSalvageCopyHasPartialTransactions` shows it.

A redo inside the export would not close this. A shard without a reachable replica is empty in the copy, and the other shards keep write sets for only 10 minutes. The restore cannot run `shard recover` itself either,
because that excludes nodes for good, and a failed or cancelled restore must leave the cluster as it was.

**Test.** `TestStagedAttemptIsCommittedByAllOfItsGrants`, `TestSalvageCopyCommitsOnlyTheLastAttemptOfAnIDThatItsHomeLacks`, and the
simulator, whose `checkSalvageCopy` no longer fills those keys in.

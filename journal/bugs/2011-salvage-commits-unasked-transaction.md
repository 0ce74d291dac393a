# 2011: A salvage copy committed a transaction whose other shard was never asked

**Found by** the fix of bug 255, as its limit, and reproduced by an independent model that tested node identity.

**Symptom.** The copy had a credit of 500 from an empty account, although both accounts' shards had a majority.

**Cause.** With the id's shard lost, the reader counts an intent as committed unless some shard has a refusal. It lacks the participants, because write sets are in no backup.

**Fix.** The node that exports an intent reads its write set, and asks the leader of each participant. If one has no grant and has never applied the attempt, the copy gets a refusal
in place of the intent. The format is unchanged, so every reader agrees.

**The rest.** The first fix missed a large transaction on more than three shards, of which only three kept the write set. Up to 64 shards, the others now keep it without the writes.
Searching the healthy shards for a write set was rejected, because one lost node usually takes several shards with it, and the search then proves nothing.
An intent that an earlier release has coordinated can still lack one, and the exporting node then logs its id.

**Cost.** Up to 5 s of `LOADING`, for a participant that does not answer. Each shard of such a transaction logs about 5 bytes for each participant: by calculation
20 kB in all for 64 shards.

**Failed attempt, and what stays open.** The first version had no bound, which is 5 MB for a transaction of 1,000 shards. Such a load then committed at most 22 transactions in 50 s, against 3,321 before,
and a node exceeded `--memory`. So above 64 shards an intent without a write set still counts as committed, and the exporting node logs its id.

**Tests.** `TestSalvageCopyRefusesOnlyAnIntentThatAParticipantHasNotGranted`, `TestSalvageCopyFindsTheParticipantsOfEachIntentOfALargeTransaction`, `TestParticipantListsOfAWideTransactionAreBounded`,
and the expected failure `TestKnownIssueSalvageCopyCannotCheckAnIntentWithoutAWriteSet`.

# 2011: A salvage copy committed a transaction whose other shard was never asked

**Found by** the fix of bug 255, as its limit, and reproduced by an independent model that tested node identity.

**Symptom.** The copy had a credit of 500 from an empty account, although both accounts' shards had a majority.

**Cause.** With the id's shard lost, the reader counts an intent as committed unless some shard has a refusal. It lacks the participants, because write sets are in no backup.

**Fix.** The node that exports an intent reads its write set, and asks the leader of each participant. If one has no grant and has never applied the attempt, the copy gets a refusal
in place of the intent. The format is unchanged, so every reader agrees.

**What stays open.** A large transaction on more than three shards leaves its write set on only three. An intent on another shard still counts as committed, unless one of those three has one too.

**Cost.** Up to 5 s of `LOADING`, for a participant that does not answer.

**Test.** `TestSalvageCopyRefusesOnlyAnIntentThatAParticipantHasNotGranted`, and the expected failure `TestKnownIssueSalvageCopyCannotCheckAnIntentWithoutAWriteSet`.

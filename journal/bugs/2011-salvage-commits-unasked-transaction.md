# 2011: A salvage copy committed a transaction whose other shard was never asked

**Found by** the fix of bug 255, as its limit, and reproduced by an independent model that tested node identity.

**Symptom.** The copy had a credit of 500 from an empty account, although both accounts' shards had a majority.

**Cause.** With the id's shard lost, the reader counts an intent as committed unless some shard has a refusal. It lacks the participants, because write sets are in no backup.

**Fix.** The node that exports an intent reads its write set, and asks the leader of each participant. If one has no grant and has never applied the attempt, the copy gets a refusal
in place of the intent. The format is unchanged, so every reader agrees.

**The rest.** The first fix missed a large transaction on more than three shards, of which only three kept the write set. Up to 64 shards, the others now keep it without the writes.
Searching the healthy shards for a write set was rejected, because one lost node usually takes several shards with it, and the search then proves nothing.
An intent from before cluster version 5 can still lack one, and the exporting node then logs its id.

**Cost.** Up to 5 s of `LOADING`, for a participant that does not answer. Each shard of such a transaction logs about 5 bytes for each participant: by calculation
20 kB in all for 64 shards.

**Failed attempt.** The first version had no bound, which is 5 MB for a transaction of 1,000 shards. Such a load then committed at most 22 transactions in 50 s, against 3,321 before,
and a node exceeded `--memory`.

**Above 64 shards.** Those shards now keep a `record.ParticipantList`: the gaps between the participants in a Rice code, and the sum of their recovery terms. For 1,000 participants that is
under 150 bytes among 1,024 shards, and under 700 among 12,000. It is a kind of evidence of its own, which no redo reads, and needs cluster version 5. With 151 shards of a transfer on real processes,
of which all that had the write set were lost, the copy had the credit without the fix and lacked it with the fix, in one run each.

| 24 clients with transactions of 1,000 shards, on 3 nodes and 5 saturated cores | Commits before | Commits after | Peak memory before and after, of 563 MiB |
|---|---|---|---|
| 1,024 shards, 50 s | 3,725 and 3,146 | 2,715 and 2,477 | 424 and 445 MiB |
| 4,096 shards, 25 s | 1,124 | 363; another run did not end within 100 s | 418 and 500 MiB |
| 4,096 shards, 20 s | 775 | 249 | 409 and 413 MiB |

With 4,096 shards the load overloads the nodes, and most attempts are refused. Before the fix that began in the second half of one run. An independent model measured it again on a busy machine, twice each:
1,397 and 1,945 commits with under 40 refusals before, and 257 and 958 with over 1,200 after. Fewer snapshots completed too.

**Rejected.** A short list of neighbours, or of the shards with the write set: the only shard that has granted and survived can be any one, so each must know all. Counting an intent without
a list as aborted: that drops acknowledged transactions, and leaves half of one that another shard has applied.

**Tests.** `TestSalvageCopyRefusesOnlyAnIntentThatAParticipantHasNotGranted`, `TestSalvageCopyFindsTheParticipantsOfEachIntentOfALargeTransaction`, `TestParticipantListsOfAWideTransactionAreBounded`,
`TestSalvageCopyChecksAnIntentOfAWideTransaction`, `TestEveryShardOfAWideTransactionKnowsItsParticipants` and `TestParticipantListRoundTripsWithinItsBound`.

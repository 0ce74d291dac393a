# Pages on snapshots contradicted each other

**Found by** an independent model that listed the promises of the documents.

## A FAILED snapshot

One page said that it is never listed and that its files are deleted. Another said that the scrub keeps its files and lists it again.

FAILED names two cases. An attempt that fails was never COMPLETE, and the first statement holds for it without exception. A snapshot that the
scrub fails was COMPLETE, and is neither listed nor restored while a piece is missing. The first statement cannot be made true for it. Its intact
packs are shared with other cuts, and are the only copy of the other shards at that instant, so deleting them would lose data. Never listing it
again would break the scrub's promise, and let one archived object cost a held snapshot for good. The table of states now names both cases.

**Tests.** snapshot `TestFailedAttemptsLeakNothing`, `TestScrubJudgesByReferencedBytesAndChecksAgain`.

## `StillpointNoSnapshot`

The page suggested that it fires after 24 hours. The rule also fires after 15 minutes in a cluster that has no snapshot yet. The rule is the
stronger statement, because such a cluster has nothing to audit, so the page now describes it.

**Test.** `deploy/alerts_test.yml`.

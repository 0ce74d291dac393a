# The feed exited where it should wait

**Found by** independent models that tested the feed and S3 servers.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A start during an outage | The endless retries began after `--from` was resolved. | They cover the whole command. A timeout in reading an incarnation is repeated too. | audit `TestFeedWaitsForAnOutageAtItsStart` |
| SeaweedFS without its filer answers NoSuchKey | Any later listing confirmed that answer. This also made restores and `verify` call intact objects lost. | The object is read again after the listing. | repository `TestNotFoundOfAnOutageIsNoDamage` |
| Another name for the repository | The notice of a write pause looked like that of a move. | A notice names the location in which it was stored. | feed `TestFeedWaitsUnderAnAliasOfTheRepository` |
| A write-once bucket | It listed every claim, to guess a scope. | The scope is [recorded](2029-feed-guessed-the-next-series.md), and the listing is deleted. | feed `successor_test.go` |

**Cost.** One more read for each missing object. A notice of 0.3.0 remains ambiguous, and the error names `--source-cluster`. After the cluster itself has
moved to another name of the same storage, a feed that starts while it is stopped still asks for that name.

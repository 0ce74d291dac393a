# One slow object stopped all backups after a restore

**Found by** an independent model that tested restores.

**Symptom.** An intact base of the restored cut answered after 5 s, hung or got status 503. No cut followed the restore. Release 0.3.0 did not have this bug.

**Cause.** The verification used the three tries of a check that a snapshot waits for, which end before the driver extends its stall timeout. A stall is no verdict, and the verification repeated without a bound.

**Fix.** The coordinator repeats a failed batch with all the retries of the driver. Once no piece has been read for 30 s while the repository answers other reads, the shards upload new bases. The cut stays listed, because nothing has shown damage.

**Test.** `TestShardsUploadNewBasesIfARestoredCutStaysUnreadable` covers the bound. The retries were checked only by hand, on mock S3.

**Cost.** Such an object costs a full upload. A safety snapshot that needs it stays "being verified" until it is readable.

# An outage of the repository kept clients refused, or failed a restore

**Found by** an independent model that tested the repository.

**Symptom.** While S3 refused uploads, a restore refused clients for 13 s and then failed. An outage of reads at the start of staging failed it after 5 s, although a later one did not.

**Cause.** All three attempts of the safety snapshot ran behind the fence, and nothing tried an upload before. The reads of the manifest and of the tables were outside the retry loop.

**Fix.** The coordinator stores a test object before the fence, unless it has just taken a cut. Behind the fence, the first attempt that the repository fails ends the restore. Those reads are retried like the others.
Unfencing between attempts was rejected, because a fence cannot be set again under its epoch.

**Test.** `TestSafetySnapshotEndsAtTheFirstFailureOfTheRepository`, `TestRestoreFencesNothingWhileTheRepositoryRefusesUploads`, `TestFailedReadOfTheManifestIsRetried`.

**Cost.** Two requests before the fence. A restore that a second attempt would have saved must be repeated.

# One S3 object with status 400 stopped all snapshots

**Found by** an independent model that read and tested the earlier fixes. With `KMS.DisabledException` for one old pack, every snapshot failed, and new recovery points were unreadable.

**Cause.** Only three listed errors could make an object unreadable.

**Fix.** `driver.IsObjectError` lists the exceptions instead: overload, timeouts and connection errors. Any other answer of the server or the
file system is damage if it repeats while the cluster's own object can be read.

**Test.** repository `TestOneUnreadableObjectIsDamageAndAnUnreadableRepositoryIsNot`.

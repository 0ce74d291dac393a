# 2082: An open console kept showing "healthy"

**Found by.** an independent model that watched the console while nodes were killed.

**Cause.** Unknown health was shown only if the page had never had a status.

**Fix.** Without a current status, the page shows unknown health and no times of backups, and links to the nodes that answer its samples. A search for `complete` works, and the count of silent nodes no longer reads as an id.

**Test.** `TestConsoleOverTLSShowsHealthAndALostMajority`.

**Remains.** The legend stays live, the banner's time is wrong beside a damaged snapshot, and long keys are cut without a mark.

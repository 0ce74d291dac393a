# 2467: An accepted disk waited for ever after the cluster had changed its repository

**Found by** a full run of the tests, in the transition `fork` of the black-box check, after a recovery and three changes of repository.

**Symptom.** After `node accept-disk`, a node kept reporting that later nodes may still serve. No release has this fault.

**Cause.** The run kept no logs, so this is from the code, and from a test that then showed the same wait. Since the fix of bug 2501, the disk's own store is observed even if only another repository of its scope has the record of an unknown node.
That observation waited for a watch of the disk's records, which starts only if those name a later node.

**Fix.** It waits only for a watch that has been started.

**Test.** membership `TestAcceptedDiskServesIfOnlyALaterRepositoryHasAnUnknownNode`.

# The feed printed positions from which it could not resume

**Found by** an independent model that tested the feed with `--recovery-interval 0`. A restarted consumer got "the position has expired" at once.

**Cause.** Such a cluster still uploads its changes once a minute, in cuts that are neither snapshots nor recovery points. The feed listed them, and no command accepts their ids.
Once their statements had expired, a feed from the newest snapshot failed too.

**Fix.** The reader skips them. If statements have expired and the history shows no later cut, it continues at the head.

**Cost.** Without recovery points, a consumer gets changes with each snapshot, and no longer each minute.

**Test.** feed `TestFeedListsOnlyCutsFromWhichItCanResume`.

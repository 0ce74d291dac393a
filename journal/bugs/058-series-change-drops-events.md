# A new series dropped acknowledged holds and restores

**Found by** an independent model that tested backups. Both commands exited with 0 while the repository was unmounted. After a move, no log had them,
and `repository delete` deleted the held snapshot.

**Cause.** A new series discarded the unpublished events, and `hold` ignored that its wait for the publication had failed.

**Fix.** A hold or a release succeeds only once it is published, because only the old series can protect its snapshots. Restores and changes of policy
have already taken effect, so a new series inherits their events, decided ones included.

**Cost.** `hold` exits with 1 after 10 s of an outage. A restore whose statement did land appears in both series.

**Tests.** catalog `TestNewSeriesInheritsUnpublishedRestores`; snapshot `TestScrubDoesNotFailAHeldPointBeforeItIsPublished`.

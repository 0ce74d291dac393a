# The repository's object count kept rising

**Found by** an independent model that tested a dense node for two hours. The count rose from 352 to 1,385 over 307 snapshots under a fixed retention.
A review also found, by reading, that a damaged expired statement leaks the cuts before it.

**Cause.** The rise is the permanent audit trail. In a run of 3 minutes with 90 snapshots, each added two history records and one deletion record,
while the data objects stayed between 31 and 37. That explains about 920 of the 1,033; the kinds were not listed in the long run. The leak is real: a
collection trusted only statements that a chain of hashes leads to.

**Fix.** Cuts behind a break in that chain are collected too. Since such a statement could be forged, it frees only objects that were written between
the two retained cuts around it, and that neither the next two retained cuts nor the newest need. The objects of the damaged statement's own cut can
still stay.

**Tests.** repository `TestDamagedExpiredStatementLeaksNoEarlierCut`; `TestStatementAtAFreedNumberPermitsNoDeletion` is unchanged.

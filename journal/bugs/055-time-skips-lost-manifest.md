# `@TIME` fell back to an older snapshot if a manifest was lost

**Found by** an independent model that tested backups. `get @TIME` printed the previous snapshot's balance and exited with 0.

**Cause.** Only `latest` and `@now` followed the links between snapshots. Other times trusted the listing.

**Fix.** Every search follows the links from the first later snapshot. That alone would miss a held recovery point, which is nobody's predecessor, so
it also reads the history back to the cut that it found, and fails if that names a better one that cannot be read.

**Cost.** A search outside a run of points reads the history records since the selected cut.

**Tests.** repository `TestLostOrCorruptManifestFailsExactlyTheTimesThatSelectIt`, `TestLostManifestOfAHeldPointIsNotSkipped`.

# A corrupt newer manifest failed `@TIME` for an intact snapshot

**Found by** an independent model that tested the documented limits. With the fourth of five manifests corrupt, the time of the first failed.

**Cause.** The search went from the newest snapshot back, and stopped at any unreadable one.

**Fix.** It passes an unreadable manifest if the history, or an intact earlier snapshot, shows that it was cut after the time.

**Tests.** repository `TestLostOrCorruptManifestFailsExactlyTheTimesThatSelectIt`.

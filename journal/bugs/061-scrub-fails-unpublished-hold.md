# A scrub during a write outage failed an intact held point

**Found by** an independent model that tested backups. The held point was unlisted, and the log got a false `damage` event.

**Cause.** The catalog lists a held point before its manifest is published, and the scrub took the absent manifest for lost.

**Fix.** Until then the scrub takes the manifest from the waiting event, so it still checks the data.

**Tests.** snapshot `TestScrubDoesNotFailAHeldPointBeforeItIsPublished`.

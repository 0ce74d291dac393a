# `restore @TIME` accepted a gap whose start had expired

**Found by** an independent model that tested the fixes of the backup. A time inside both the window and the gap restored an older snapshot, with
status 0.

**Cause.** The first fix recognized a gap by the runs on both sides, and expiry removed the earlier one.

**Fix.** A run records where the gap before it started.

**Tests.** repository `TestRestoreRefusesAGapWhoseStartHasExpired`.

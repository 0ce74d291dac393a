# Recovery points built on a truncated pack, even after a scrub

**Found by** an independent model that tested the fixes of the backup. A pack lost its last byte. Every new point was unrestorable and shown as
intact. An appended byte was never found.

**Cause.** Readers refuse a whole pack of another size, but the scrub judged only the bytes of each piece.

**Fix.** The scrub checks the size of each piece's pack too.

**Cost.** One small read for each pack of a batch.

**Tests.** snapshot `TestScrubFailsEveryCutThatNeedsAPackOfAnotherSize`.

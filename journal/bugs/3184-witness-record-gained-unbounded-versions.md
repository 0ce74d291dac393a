# A node's witness record gained versions without a bound

**Found by** a comparison of 0.3.1 with Amazon's guidance.

**Symptom.** None was observed. Amazon documents 503s for an object with millions of versions, and one node overwrote its record every 5 s.

**Cause.** Only the incarnation moved to a new entry after 1,000 writes.

**Fix.** The record does so too. `TestRecordMovesToANewEntryAfterItsLimitOfVersions` covers it.

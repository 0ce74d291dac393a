# The scrub read the source of each restore again

**Found by** [counting the requests](../requests-at-30-tb.md) of 0.3.1.

**Symptom.** A scrub after nine restores had read 2.3 times the stored bytes when it was stopped.

**Cause.** A pass skipped only the pieces that the previous or the newest cut had in the chain at the same position. The chains of a restored cut follow those of the cut that builds on it, so their positions change with each restore.

**Fix.** A pass also remembers every base, and its first 262,144 pieces. Beyond that, increments of a restored cut can still be read again. `TestScrubAfterRestoresReadsNoMoreThanTheStoredBytes` covers it.

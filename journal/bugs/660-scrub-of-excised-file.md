# The scrub missed damage in the rest of a partly excised file

**Found by** an independent model that read the fix of bug 88. A test of the engine then showed it.

**Symptom.** After a repair had excised one replica from a shared file, the scrub reported no later damage of that file's filter, or of a cached block.
A read would still have failed its checksum, so no answer was wrong. The repair would only have started later, perhaps after another replica had failed.

**Cause.** The damaged block stays in such a file. The scrub therefore judged it by a scan of its keys, which reads no filter and uses the block cache.

**Fix.** The scrub reads the filter, the other shared blocks, and the index and data blocks of the remaining keys with a reader that has no cache.

No scrub reads Pebble's value blocks. They hold only overwritten versions that a pin retained, so they are no part of a replica's current state.

**Cost.** None.

**Test.** storage `TestScrubFindsDamageInThePartOfAFileThatAnExcisionLeaves`.

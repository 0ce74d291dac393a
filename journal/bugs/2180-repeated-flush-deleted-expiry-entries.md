# A repeated flush deleted expiry entries too early

**Found by** independent models that read the code of flushes.

**Symptom.** Seen only in a unit test. A checkpoint could have a key that is due, without its entry in the expiry index, so a restore from it would keep that record.

**Cause.** A flush that was repeated after a full disk stored the older memtable, but deleted the entries that the newer one had made stale.

**Fix.** A repeated flush deletes no entries. The next flush does.

**Test.** `TestRepeatedFlushKeepsTheExpiryEntriesOfItsOwnState`.

**Cost.** None.

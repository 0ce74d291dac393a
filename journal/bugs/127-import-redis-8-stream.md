# Bug 127: import stops at a stream of Redis 8

**Found by** an independent model that tested clients.

**Symptom.** The strings behind it were not loaded.

**Cause.** The stream types 26 and 27 were unknown.

**Fix.** They are skipped and named, as is Redis 8.8's array type.

**Test.** importer `TestRDBOfRedis8NamesItsStreamsAndArrays`, on a file that Redis 8.8.0 wrote.

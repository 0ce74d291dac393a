# Bug 223: import drops a record with repeated fields

**Found by** an independent model that tested clients.

**Symptom.** An object with two keys and two values imported only the last.

**Cause.** `encoding/json` lets a later field replace an earlier one.

**Fix.** A repeated field is an error.

**Test.** importer `TestMalformedFileIsRefused`.

# Bug 28: import reads a repeated or skipped local time an hour early

**Found by** an independent model that tested clients.

**Symptom.** Keys expired an hour before PostgreSQL would have expired them.

**Cause.** `time.ParseInLocation` does not define which reading it takes.

**Fix.** The later reading is chosen explicitly.

**Test.** importer `TestRepeatedOrSkippedLocalTimeIsItsLaterReading`.

# Bug 224: import stores invalid UTF-16 as U+FFFD

**Found by** an independent model that tested clients.

**Symptom.** It exited with 0.

**Cause.** The library decoder replaces an unpaired surrogate.

**Fix.** Such input is converted to invalid UTF-8, which refuses its record.

**Test.** importer `TestMalformedFileIsRefused`.

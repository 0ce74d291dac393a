# Bug 126: a piped RDB file exits with 1

**Found by** an independent model that tested clients.

**Symptom.** The same dump passed from a file.

**Cause.** A diskless transfer ends with a marker of 40 hexadecimal digits.

**Fix.** Exactly that marker may follow the checksum.

**Test.** importer `TestRDBMayEndWithOnlyTheMarkerOfATransfer`.

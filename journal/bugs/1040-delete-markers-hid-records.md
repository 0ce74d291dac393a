# Delete markers hid the records of nodes

**Symptom.** On versioned SeaweedFS, after 37 hours, a node on a rolled-back disk served an old balance and accepted a debit. `snapshot list` could be empty, with exit status 0.

**Cause.** The server ends a listing at about 1,000 delete markers, and calls it complete. Each new record deleted the previous one, and an empty listing meant that there was none.

**Fix.** [Registers](../witness-registers.md) are read by name, and never deleted. Tests: `TestRegistersNeedNoListingOrDeletion`, `TestSequenceWorksWithEmptyListings`, `TestS3/VersionedBucket`.

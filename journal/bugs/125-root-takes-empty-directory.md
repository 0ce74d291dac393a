# Bug 125: root takes another user's empty directory

**Found by** an independent model that tested access control and the admin API.

**Symptom.** The service account could not start afterwards.

**Cause.** Only the owner of the identity file was checked.

**Fix.** Without that file, the directory's owner counts.

**Test.** security `TestRootRefusesAnEmptyDirectoryOfAnotherUser`.

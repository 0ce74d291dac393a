# Bug 214: user add revives a removed user

**Found by** an independent model that tested clients.

**Symptom.** A removal during the password prompt of `user add` was undone.

**Cause.** The file was read before the prompt, without a lock.

**Fix.** Both commands read and write it under a lock on its directory, after the prompt.

**Test.** security `TestConcurrentEditsOfAUsersFileAreAllKept`.

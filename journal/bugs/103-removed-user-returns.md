# Bug 103: a power loss undoes user remove

**Found by** an independent model that tested power loss.

**Symptom.** The removed user could log in again.

**Cause.** The directory was not synced after the rename.

**Fix.** The users file and certificates use `durable.Rename`.

**Test.** security `TestCommandsSyncTheDirectoryOfARenamedFile`.

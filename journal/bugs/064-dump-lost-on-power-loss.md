# Bug 64: a finished dump is the previous export after a power loss

**Found by** an independent model that tested power loss.

**Symptom.** `dump --output` exited with 0, and the file later had its old contents.

**Cause.** The directory was not synced after the rename.

**Fix.** `durable.Rename` syncs it. Every `os.Rename` of the product was checked, and the users file had the same fault (bug 103). A new data
directory now syncs its parent too.

**Test.** security `TestCommandsSyncTheDirectoryOfARenamedFile`.

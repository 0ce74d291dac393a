# 2105: A replaced password kept working

**Found by.** an independent model that tested users and passwords.

**Cause.** A change was recognized by the time and the size of the file, which some deployments keep.

**Fix.** The contents are hashed.

**Test.** `TestChangedFileIsNoticedDespiteItsFormerTimeAndSize`.

**Fault of the first fix.** Hashing drained a pipe before it was loaded (`TestUsersFileMayBeAPipe`).

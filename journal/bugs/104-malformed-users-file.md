# Bug 104: a removed user keeps writing beside a malformed line

**Found by** an independent model that tested the documented limits.

**Symptom.** The whole file was ignored.

**Cause.** A failed reload changed nothing.

**Fix.** The valid lines of a malformed file take access away and grant none. A user whom a malformed line names keeps the old access, as do all if no
line is valid.

**Test.** auth `TestMalformedUsersFileRevokesAccessAndGrantsNone`.

# 2330: The test of tampering raced with a merge

**Found by** a full run of the tests on an overloaded machine.

**Symptom.** `TestPublicKeyDetectsTampering` found one pack under the id of its last snapshot, and needs two.

**Cause.** The test was wrong. Three merges took the numbers before that snapshot, which then uploaded only 257 bytes itself. I infer that they had included the last writes.

**Fix.** The test alters the new packs that the snapshot needs, under whichever id they were uploaded. Its cases and their expected errors are unchanged. It then passed ten runs on that machine.

# Clones of a partly running cluster never served

**Found by** an independent model that tested the fix of bug 321. The clones accepted no write for 25 s.

**Cause.** Two originals had restarted and written records, and the third had not. To their clones that looked like a joint rollback.

**Fix.** Once a node has found a running original, it attributes the later records to it. It still needs an answer from every peer.

**Cost.** None.

**Test.** membership `TestVolumeClonesServeAlthoughOneOriginalIsStopped`.

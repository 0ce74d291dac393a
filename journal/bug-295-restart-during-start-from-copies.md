# A restart blocked a start from copies of all disks

**Found by** an independent model that tested the membership fixes. Five of eight nodes waited for `node accept-disk`. Release 0.2.0 started unaided.

**Cause.** A node that had passed its check and restarted answered as an intact witness. By the rule of bug 34, the others then counted as rolled back together.

**Fix.** The file `restored` keeps that state until intact peers confirm the node, or all nodes have been up for 30 s. Exempting detected copies from the rule was rejected, because it reopens bug 34 for copied files.

**Cost.** One small file.

**Open again.** The fix lost data (bug 320), and is undone.

**Test.** rollback `TestKnownIssueRestartBlocksAStartFromCopiesOfAllDisks`.

# A restart blocked a start from copies of all disks

**Found by** an independent model that tested the membership fixes. Five of eight nodes waited for `node accept-disk`. Release 0.2.0 started unaided.

**Cause.** A node that had passed its check and restarted answered as an intact witness. By the rule of bug 34, the others then counted as rolled back together.

**Fix.** The file `restored-state` keeps that state until all nodes have been up for 30 s. The first version applied it to every caller, which lost data (bug 320), and was undone. It now applies only to callers that have not run since.

**Cost.** One small file.

**Test.** membership `TestNodesRestartDuringAStartFromCopiesOfAllDisks`.

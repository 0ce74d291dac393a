# 2266: A time at which the cluster wrote to another repository selected an older cut

**Found by** an independent model that read the selector's code. After a change from repository A to B and back, `snapshot dump @TIME` in A gave the last cut before the change, although B had a later one.

**Cause.** A time between two cuts was refused only if the later one was nearer. Nothing looked for cuts outside the repository.

**Fix.** The time is refused if a series that starts between those two cuts follows one that has cuts and is not in this repository. The message names where that is.

**Cost.** A does not record when the cluster left, so a time between its last cut and the change is refused too.

**Test.** `TestTimeIsRefusedWhileTheClusterWroteToAnotherRepository`.

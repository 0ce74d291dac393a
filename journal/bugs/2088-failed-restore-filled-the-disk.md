# A restore that lacked space filled the disk while it was erased

**Found by** a rerun of the scenario of a restore without space, which failed one of two runs on a busy machine.

**Symptom.** A client's write was refused for lack of space. A build with logging showed eight compactions at once, which ended with `ENOSPC`.

**Cause.** Staging stopped at its margin, as it should; that it overshoots was a wrong guess. The staged groups were then dropped, while pins of peers' copies kept earlier snapshots open. Pebble prefers to compact a
tombstone that covers much data, and with such a snapshot it rewrites all that data. The same can follow a move or any other drop.

**Fix.** While earlier snapshots read dropped groups that exceed the usable space, Pebble's own compactions wait. Those of level 0 continue. The compactions that free space skip such groups.

**Test.** `TestDroppedGroupsAreNotRewrittenOntoATightDisk`.

**Cost.** On a tight disk, a long pin after a drop delays the compactions below level 0.

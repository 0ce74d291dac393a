# Which restarts must wait

This continues [disk-rollback.md](disk-rollback.md).

## Problem

Two rollbacks lost acknowledged writes. `cp -a` of a running node, later copied back over it, kept the origin file's inode and
contents. And a volume snapshot was accepted after 1.5 s if the peers that knew better were down.

## Files

| Option | Outcome |
|---|---|
| Recreate the origin file every second | Two more syncs a second, and a script fits into the remaining second. Not built. |
| A symbolic link as the marker, since `cp` recreates links and `chown` does not | A copier that follows links passes. Not built. |
| **The change time of a file that is never touched** | No program can set it. Chosen. |
| **Log segments whose change time differs from their modification time** | Added for rsync, which skips unchanged files. It needed a write after each segment's rename. |

The cost is that `chown` and `chmod` now look like a copy, and the next start needs all peers. I found no attribute that
separates them from `cp -a`. Overwriting only log segments, without preserving times, passes both checks, and is then treated as a volume rollback.

## Volumes

The sequence now advances each second. I first meant to compare the peer's last seen sequence with the disk's, and to accept a small
difference. After a power loss that difference can be a whole idle period, so the undetected window would have been two seconds.
Instead each frame records which peers were heard in the last 800 ms. Such a peer would have seen a later sequence within a second.
Idle nodes advance at the turn of the wall clock's second, so that one frame can save what several peers reported.

Waiting for all peers cannot be literal. If the only contact was wiped, nothing can confirm the disk, and the cluster would never
recover unaided. A peer at whose address an empty server answers is therefore excused, except for a copied directory.

The test of a bare majority restarted B and C, killed them, and then started A and B. That is exactly the case that must now wait. It now
brings all nodes up before each power loss.

## False divergence

An intact node declared itself diverged because a rolled-back peer, which had never served, had compacted its log past the node's
and had a later term. A rolled-back disk that does serve first skips to a term that equals its start time, and its history
records that time. Only an entry of that term or later now counts as a replacement.

## An empty disk excuses no witness

The excuse above left a second undetected case. A is on a volume snapshot, C was down, and B alone has the lost writes, but B's directory was
moved aside or quarantined. A and C then served without those writes, although they still existed.

| Option | Outcome |
|---|---|
| Require a confirmation from every peer, with no exception | Five tests hung. After B has exposed A's rollback, A is quarantined, and B's only contact was A. The one intact disk then waited for ever. |
| Excuse a wiped peer, but not a quarantined one | The same hang, and a directory that was moved aside looks wiped. Not built. |
| **A quarantined state keeps the sequences that its log had seen, and its server answers with them** | Chosen. It can also expose a rollback, which the excuse never could. |

The file is written after the rename, so a crash between the two leaves no evidence instead of stale evidence. A wiped peer, or one whose log is
unreadable, now makes the node wait for `node accept-disk`. That only happens if no other peer was in contact with the node when it stopped.

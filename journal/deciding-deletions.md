# Who may delete an object

## Problem

0.1 inferred garbage from listings: whatever no visible manifest referred to was deleted. Three faults followed. A cluster
restarted from copies of its disks reused attempt numbers and erased later snapshots. An empty, unsigned deletion record made the
coordinator erase a held snapshot. And `delete latest`, resent after a failover, resolved `latest` again and deleted a second one.

## Options

- **Random attempt ids, and cleanup of only that attempt's objects.** This fixes the reproduction, but not the fault. A copy that is
  made *during* an attempt knows the same id. The original completes the attempt, and the copy takes it for a failed one and deletes it.
- **A check of the repository at each takeover.** It misses two clusters that run at the same time.
- **Every deletion is first a statement of the sequence.** Only one writer can create statement N, so only one of two copies gets the
  right to delete, and the other can no longer publish. This is what exists, and `models/backup/fork.pml` checks it. It costs one small
  object for each failed upload, and it needs a reserve of space in a full repository.

## Consequences

- The catalog lists the snapshots, about 250 bytes each. 0.1 kept it bounded by asking the repository, but a listing is exactly what
  cannot be trusted. A year of hourly snapshots is 2 MB, and an unchanged list costs a write nothing.
- The loser of a fork forgets its old series, its own unpublished uploads included. Deleting those looked safe for ids drawn in the
  current term, but the winner may have published that very decision. They leak once.
- A command's request id is stored in the same update as its effect, with its result. That covers callers of the HTTP interface too,
  which resolving `latest` in the client would not.
- An empty repository is refused, where 0.1 started again with a full snapshot. Only the operator can tell a lost repository from an unmounted one.
- `snapshot settings --repository` nearly became a trap: other commands take that flag from `STILLPOINT_REPOSITORY`, so merely
  showing the settings would have moved the cluster. It counts only on the command line.
- Safety snapshots are exempt from retention instead of getting a hold. A hold would need a second command before each deletion, and
  enough restores would use up the limit on holds.
- Expiry trusts the clock of the system group's majority, and stands still while points lag. With the coordinator's own clock, one node
  a year ahead would have expired the whole window, and so would a day's outage.

# A cluster that starts with a restore

## Problem

After a lost site, the runbook ran `init` and then `restore`, and told the operator to keep clients away in between. A load balancer does not read runbooks: the new nodes passed `/readyz`,
every balance was null for the whole restore, and the first write made the restore fail at its fence, because the cluster now held a key.

## Options

| Option | Why not |
|---|---|
| `pause-writes` after `init` | Reads still answer null, and the cluster serves between the two commands. |
| The command line holds the clients off | The guarantee would end with that process. |
| Form the cluster without shards, and let the restore create the first generation | The topology's encoding, the catalog and the planner assume at least one shard. Empty placeholders cost one election each. |
| Store the restore request in the first topology, and let the coordinator start it | A mistyped id still needs a second command, and the request would be stored twice. |
| **A mark in the first topology, which the switch deletes** | Chosen |

## Why it holds

The founder's write of the first topology is the only commit point of `init`, so no node ever has a topology of the empty generation without the mark. The switch is one update of the system group, which
replaces the generation and deletes the mark. A node that lags, restarts or becomes the coordinator thus has either the mark or the restored shards. The front end tests the mark where it tests the lease, so
commands that need no slot (`SCAN`, `DBSIZE`) are covered too.

The mark is deleted at the switch, and not when the restore is COMPLETE. The data is exact from then on, and the last phase already waits until each node has the new topology, so the first client after the command is served.

## Repetition

- A request with `is_initial` is refused once the mark is gone. Without that, a second `init` that lost a race could replace a cluster that already serves.
- A request for another cut is planned before it rolls the running restore back, so a typing error does not discard an hour of staging. The rollback keeps the staged shards, and the existing rule
  for resumed restores reuses them if the new name is that of the same cut.
- Cuts of the placeholders count as cuts during a restore. Otherwise an hourly snapshot of no keys would make `latest` ambiguous in a shared repository, or be the `latest` of a new one.
- Ctrl-C does not cancel the restore, unlike that of `restore`: the cluster has no previous contents to return to.

## Test

`TestNewClusterServesNoClientBeforeItsInitialRestore` sends six commands to each node after a failed `init`, after a crash of all nodes, during staging, and after the coordinator was killed.

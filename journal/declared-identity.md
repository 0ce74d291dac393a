# Declared identity

## The problem

A copy of a data directory has its original's cluster id, node id, token and repository. Release 0.2.1 had eleven mechanisms that guessed from
addresses, `--join` lists, boot ids and file birth times whether a server was a copy. Each fix for a copy that merged with production made some
ordinary restart look like a copy, and the reverse. Nine known issues remained, and a reboot at new addresses started a new backup series.

The cause is that a moved node and the clone of a stopped one have the same disk and send the same messages. Only the operator knows which it is.

## Options

| Option | Result |
|---|---|
| More guesses | The last ones were undone or caused regressions. See [cluster-identity.md](cluster-identity.md) and [disk-and-cluster-identity.md](disk-and-cluster-identity.md). |
| Bind the disk to a machine or volume id | Not built. Reattached volumes and containers change both at an ordinary restart, and VM clones keep both. |
| Bind it to a name that defaults to the advertised address, and let the operator declare the exceptions | Chosen. It costs one command for a move without a name, and one for each copy. |

`models/sites` has the rules. The correct model passes with 6,776,890 states. Each of its 23 mutants violates the expected assertion, and 4 further
configurations show that the stated exceptions are reachable.

## Decisions

**A full restart during an outage of the repository serves.** The first model made it wait, so an outage of the backup store would have stopped payments.
With the state `WITHOUT_REPOSITORY`, all assertions still hold, provided that the check and the observation follow when the repository returns.
The price is `CHECK_OUTDATED_SERVICE`: disks that were all rolled back during the outage serve.

**The coordinator's record stands in for the incarnation in rule 7.** A node can compare the incarnation only after it has voted and applied the system group's log.
It can compare a record before that. So the coordinator renews its record as often as the incarnation, with the reported log positions of all nodes. In a large cluster, a node that
is no peer of the coordinator is covered only as of its last report, about 20 s at 400 nodes by calculation.

**Disks that are all behind their records wait for `node accept-disk`.** They used to start unaided, which needed a protocol to tell that from the rollback of a majority, and dropped acknowledged writes silently.

**A fork converts the topology when it reads it.** The log and the engine keep the original's id, so `node fork` is one atomic write of the identity. Rewriting the cached topology with a higher version, as
`shard recover` does, would lose the changes that only the system group's log has. The new id is a hash of the old one, so the copies agree without a flag.

**The first coordinator after a start from copies skips 65,536 topology versions.** A disk that was copied later can otherwise have the same version of another history.

**Copies of a running cluster continue from the latest copy of each shard.** Each copy but the last is outdated, so in 0.2.1 a majority quarantined itself. Keeping just a majority is not
possible for all groups at once, since a node is the oldest in one and needed in another. Instead, a declared copy overlooks what other copies have seen of it, and a replica does not campaign until it has every
entry that any copy has committed. That requirement ends if its node stays silent for 15 s, and is not stored: if a node restarts before it has caught up, a later copy can stop as diverged.

**An acceptance starts the check of transactions only if it was given in advance, or the disk is behind.** At first every acceptance did. An intact node whose peers were gone then served nothing, because that check needs a coordinator.

## Costs

| Case | 0.2.1 | Now |
|---|---|---|
| A bare majority starts after a crash of all nodes | No wait | 12.5 s for the observation |
| A node starts at a new peer address | No wait | 30 s |
| All nodes start after a crash | Records at once | Only absences are recorded for 12.5 s, so a rollback of all disks within that time leaves no trace |

The first commit removed 2,795 lines of non-test code under `internal/` and added 1,862.

## What failed

- A node without all its peers waited for an observation that nothing had started. The scripted tests passed, because they supply its result. Real processes and the whole-node simulation both found it.
- Peers switched to the address of a clone while its original was restarting, and stayed there. The original registered before it had announced its address. They now keep probing the listed address.
- An accepted disk was behind again after a restart that preceded its first log write. It now stores the position that was given up.
- An accepted old clone wrote its starts over the records of its stopped original, which then looked rolled back. It now writes none until its cluster holds an incarnation.
- The observation left a gap in the records ([bug 1012](bugs/1012-rollback-during-the-observation.md)), and disks of 0.1 skipped them ([bug 1013](bugs/1013-rollback-to-before-an-upgrade.md)).
- A clone that waited for days was admitted at its original's next full stop, on records that it had read at its start. It now reads them again after the observation.

# Timelines: a name for each history

## Problem

Release 0.3.1 listed 31 ways to lose data or answer wrongly. Seven came from `node accept-disk` and `shard recover`, and each fix
of one had found the next. The code inferred a history from gaps in numbers: a recovery added 1,048,576 to the topology version, and an
acceptance 65,536. Gaps cannot order two siblings of one parent (bug 2850). An acceptance also had to guess whether a fence was
needed at all, from the number of silent nodes, the records of later nodes and the last fence. Each guess had a counterexample.

## Options

| Option | Result |
|---|---|
| Fix the cases one by one | Rejected: each of the last fixes had added rows. |
| Number the histories | The model's mutant `NUMBER_AS_ID` has two siblings with one number, and both serve. |
| Supersede only the ancestors of the head | `ONLY_ANCESTORS_SUPERSEDED`: a sibling keeps serving. |
| Random ids, and a register whose head alone may serve | Chosen. |

The rules are in `internal/cluster/timeline/doc.go`. Start claims, witnesses, incarnations and the redo stay, because no register can detect an
undeclared rollback or clone.

## Where the code departs from the first design

- **The coordinator proposes, not the accepted nodes.** A proposal outside Raft needs its own consensus, and would start from cached
  topologies, which lag behind the system group's log. So an accepted disk votes in the system group, which has no client's write, and only its shards are
  suspended. Each coordinator term asks the voters once whether a majority is intact.
- **Members keep serving after they have prepared.** Only an accepted disk can help elect a leader that lacks their writes. It stays out until each
  peer has reported its last entry or is lost.
- **The first timeline has the id of the cluster.** The design committed a random id at `upgrade finalize`, with a transition for peers that had none.
  The cluster id is already random, differs in a fork, and is on every old disk, so the upgrade has no step at all. A branch does not imply finalization either: before
  it, the branch also writes the abandonment that 0.3.1 obeys, and callers that state no timeline are admitted.
- **Each object of the register holds the whole chain.** One read finds the head, and one write repairs a damaged or outdated register.
- **The entries are not signed,** like the fences before them. Whoever can write to the repository could already stop the cluster.
- **Silent nodes get 30 s, or 15 s if the operator has seen them named.** The design had 60 s. With the 20 s of the leases and a restart, `shard recover` then waited for over 90 s.
- **Leases are still checked when a request is routed, not at its reply.** Such a request was sent before the new timeline served. A read is therefore concurrent with
  its writes, and a late acknowledgement equals one that the network has delayed.

## Cost

An acceptance of all disks served after about 1 s if nothing showed later or silent nodes, and after 33 s otherwise. It now always takes 12.5 s of observation
and 20 s for the leases. Skipping the wait when all listed nodes answer was the guess behind one of the rows. A recovery of data shards already waited for 20 s, which the new wait overlaps. Each voter of the system
group reads the register and the fence every 2 s, also in a whole cluster.

## Failures

- The first version superseded a running coordinator. A waiting node had cached "no holder" from the stop records of its own voters, and the observation for
  the branch reused that ([bug 3040](bugs/3040-acceptance-reused-an-inferred-observation.md)).
- It then observed the head once while it waited for silent nodes, and again afterwards, and used only the second result. A copy superseded
  an original that had stopped in between. A coordinator that was seen running now revokes the acceptance at once.
- Deleting all handling of later nodes let those that were running acknowledge writes for 13 s after the acceptance, against about 2 s before. Later nodes that
  call a rolled-back majority are therefore still told to exit at once. The timeline covers all others.
- A node that refuses an unknown timeline could call back, so that a superseded survivor without a repository learns of its state. That would let a copy that was accepted
  during an outage of the repository stop its running original, so it does not.
- The model of the register was written beside the code, not before it. Two of its first mutants passed. A branch need not copy the chain to its own repository for safety, and
  the refusal of a move to a superseding repository matters only after a lost pointer, which the model lacks.

An independent test of the upgrade found six more faults ([bug 3042](bugs/3042-timelines-beside-release-0.3.1.md)). Most came from treating every disk of 0.3.1 as one first timeline
that only this release had changed. The model's side of 0.3.1 neither moves nor loses its incarnation, so it could not show them.

## Checks

`models/timelines/check.sh` verifies both models. `timeline.pml` has disks, logs and leases, with 15 mutants. `register.pml` has moves, forks, clones and the upgrade, in 46,725 states, with 6 mutants.
The scripts of `nodesim/timelines_test.go` run whole servers through each removed row on a simulated clock, in about a second each. They replace unit tests that had set the fields of the deleted types.

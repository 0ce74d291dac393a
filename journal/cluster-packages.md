# Splitting package cluster

## Problem

`internal/cluster` was one package of 8,800 lines without tests. Seven types embedded one `localNode`, and `Coordinator` had the methods
of every job, so the lease read the fork history and the gossip sent invitations. No mechanism could be replaced without reading all
the others, and two replacements were due: the detection of copies, and the failure detectors.

## Decision

Seven packages, each of which imports only earlier ones: `system`, `health`, `membership`, `identity`, `reform`, `lease` and `reconcile`.
`docs/architecture.md` lists their jobs. `cluster.newMember` connects the parts that run on every node, and `Member.beginTerm` those of one
coordinator term. `cluster.Coordinator` embeds the latter, so its callers did not change.

Where an earlier package needs a later one, it declares what it needs:

| User | Needs | Declared as |
|---|---|---|
| Calls to the coordinator | A relay around a dead link | `Node.ChooseRelay` |
| Gossip | Invitations, reports of suspects, the meaning of a refusal | Three fields of `Gossiper` |
| `system.Update` | The topology edit of a recovery | `system.Recovery` |
| Reports | Registration and a lease | Two parameters of `NewReporter` |
| Joining and invitations | Whether a server belongs to a copy | `membership.InstanceChecker` |

## Other options

None of these was built.

- **Four packages,** without `reform`, `lease` and `reconcile`. Those need both `health` and `identity`, so they would have stayed in `cluster`,
  which would then not be only wiring.
- **One interface to the node for each package,** instead of embedding `*system.Node`. Each would list nearly the same accessors for the
  topology, transport, host and logger. The price of the shared struct is that `cluster.Member` exposes its fields.
- **`identity` below `membership`.** It fetches topologies with the join call, and `membership` would depend on the code that is being replaced.

## Method and checks

A script moved the declarations, and a small program on `go/parser` exported and qualified each name that crossed a package. To check that method
names, JSON tags, keys and messages stayed the same, the sets of string literals before and after were compared. Apart from import paths
and a test fixture, they differ by one error message of a branch for cluster version 2, which was unreachable.

Aliases in `cluster` kept about 100 importing files compiling, so that those could change one by one.

## What remains coupled

- `health.Prober` and `health.Monitor` are the boundary for a single failure detector. A failed gossip poll is its input from outside.
- `system` records replaced generations and former repositories, because they must be part of the commit that changes the layout or the repository.

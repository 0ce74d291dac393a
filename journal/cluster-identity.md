# An address is not an identity

## Invitations

Members call the addresses of absent nodes, so that wiped seeds cannot form a second cluster. A server followed any such call. When a drill's
server got a dead production node's address, the whole drill joined production, `init` exited with 0, and the drill's restore rolled
production back.

| Rule for following an invitation | Why not |
|---|---|
| Never | A cluster whose seeds are all wiped never gets them back, and `init` on them forms a second cluster. |
| If every `--join` address is a member's | A drill whose only seed has the reused address still joins. |
| **If the `--join` lists are equal, or `--cluster` matches** (chosen) | |

A server whose list holds only itself and the inviter's seeds is ambiguous. It neither joins nor lets `init` form a cluster. With equal lists, a
drill and a wiped seed cannot be told apart at all, so `init` fails on a server that an invitation brought in. The old test of a wiped node
required that join, with `--join` set to itself. Its replacement requires the refusal, and then the join with `--cluster`.

## Registration

"Only one process listens on a peer address" is true, but the coordinator believed the *claimed* address. It now calls that address and compares the
process's random incarnation. It does so only for a new or changed address, so a restart of 400 nodes costs no calls.

The same rule marked a node as replaced whenever another member registered at its address. When pods swap addresses, that evicted the replicas of healthy
nodes. Only a new node, or one that returns to its own address, displaces another now.

Nodes that boot without their volumes take the addresses of their former selves, and the balancer then gave them majorities, which vanished when
the volumes were mounted. Comparing mount points catches the usual case. For the rest, nodes that displaced others at the same time count as one
failure domain for an hour.

## All addresses change

Registration needs a coordinator, and its election needs the addresses. Unregistered nodes now exchange addresses through `--join`. Ordering the
claims by a timestamp would trust clocks, and would let a running copy of a data directory take over its original's traffic. So a claim is only a hint: a node
uses it after the new address has answered with the right token and the old one has not. A node verifies only its peers and the voters, which avoids
160,000 handshakes at 400 nodes.

## Removal

The certificate is revoked in the topology version that removes the node, so the node can no longer fetch that version. Delaying the revocation would leave a
node that was down unable to learn of it. The refusal in the handshake therefore carries the facts: which node, and which generation was handed over. The
first version shared that path with the local case through `errors.Is`, which matches codes only across the wire, and erased nothing. The test caught it.

## Versions

`ApplyDelta` errors were all treated as a deposed coordinator's delta and skipped, so a replica of an older release would have diverged silently. Only a gap is
skipped now. No later release exists to test an upgrade with, so the build tag `nextrelease` makes one that differs in its highest cluster
version, and so in the version of its system commands.

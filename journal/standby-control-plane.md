# The standby's control plane

A promotion must never leave two primaries, and must survive the death of either coordinator. `models/sites/standby.pml` has the rules.
The options below were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Messages | Each site sends its whole committed state, and `site.State.ApplyPeerState` derives the next. A late or repeated message changes nothing, as in the model. | One call for each step, each of which needs its own recovery. |
| Authentication | Each cluster signs with a key of its own, and `standby start` carries the public keys and CA certificates across. | A stored password expires, and a shared token would pass through the audit log. |
| Outcome object | An entry of one numbered register, which also holds the last promoted registration. | One object for each registration: a node that has missed the registration cannot name it, and a detach by consent leaves a gap in the numbers. |
| First lease | The registration is also recorded in that register before the standby accepts it. | The cached topology alone: a node that was down during the registration would take its first lease from the repository after `--source-stopped`. |
| The coordinator's lease | That of its own node. It confirms its leadership before it counts a grant of the standby. | Without that check, a deposed coordinator would escape the fence of a restore. |

The front end checked the lease only before it submitted a command. Rule 1 needs a check after the commit, so the reply writer now checks once for each batch.

## Measurements

These are from two runs of `go test ./test/standby -v -parallel 8` on four shared cores, with directory repositories, no delay between the sites,
and at most 200 transfers a second. They are not the payment load.

| Figure | Result |
|---|---|
| `standby promote` | 12.5 s, nearly all of it the wait for the leases |
| First snapshot after it | 0.46 and 0.52 s |
| Time without an acknowledged write in a switchover, 6 times | 48 to 330 ms |
| The same with a coordinator killed at each of 10 steps | 44 ms to 2.7 s |

The first run never left COPYING: a primary without any write published no recovery point. It now does while it has a standby.

## What an independent test changed

| Failure | Change | Rejected |
|---|---|---|
| A standby that could not read the final cut, or write to a repository, had already accepted the switchover. Neither site served. | It applies that cut and writes to both repositories first, and can reject until then. The outcome no longer overlaps with that step, which adds about five requests to the pause. | A rejection after the attempt to record the outcome, whose result may be unknown. |
| With a dead standby, a restarted coordinator never got a lease, although other nodes had run throughout. | A request for a lease says whether its sender has served. The model always had that flag for the site, not for the process. | |
| A standby without the majority of a shard fenced its primary, and could then neither serve nor recover. | The command checks the shards first, and `shard recover` works during a promotion. | |
| A detached standby was useless. | A restore makes it an independent cluster. | Promoting it: its primary may serve. |
| Any node forwarded an unsigned exchange to the coordinator. | Every node has the peer's key, and checks first. | Answering only on the coordinator, which a partial partition can hide from the other site. |

Bugs 1550 to 1554 lost writes or let two sites serve.

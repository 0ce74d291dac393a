# The upgrade rolls only from 0.3.1

**Problem.** Each release from which the upgrade rolls multiplies the mixed states of the barrier, of hand-overs and of timelines. 0.3.1 rolled from two releases.

**Choice.** The handshake offers cluster versions from 5 on, whatever the cluster's own version is. Both ends then refuse a connection with 0.2.1 or 0.3.0, and
the new node's log names the remedy. A stopped cluster of version 3 or 4 still starts, because all its nodes then offer 5.

| Rejected option | Reason |
|---|---|
| Raise the lowest cluster version to 5 | It would turn on the formats of 4 and 5 without their finalization. |
| Refuse by the releases in the cached topology | After a stop of all nodes, that still lists the former release. |
| Exit on the first refusal | One forgotten old node would stop every upgraded one. |

A clone finds its running original by a call to its own address. An original of 0.2.1 used to answer that it lacks the method, and now refuses the
handshake, so that refusal also counts as another process.

**Fixtures.** Those named 0.3.1 predate the release by several fixes, so `0.3.1-feef6fee` adds what the released commit writes.

**Tests.** The rolling test had a checked snapshot after each step, but its request began before the step, so almost any instant passed. The coordinator's release was
chance. Now each of the six mixed states has a coordinator of each release, a checked recovery point, and a snapshot with tight bounds.
The tests of a removal in a mixed cluster, of a clone and of an unfinalized cluster keep their scenarios, with 0.3.1 or with a stop of all nodes.

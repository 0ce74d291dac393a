# 2460: A command acted on the wrong cluster although every address answered

**Found by** an independent model that tested the clients and connectors.

**Symptom.** With one stale production address in `--admin`, `restore --replace` rolled production back if the intended cluster answered 250 ms later. That needed either tunnels
to all nodes (3 of 3 runs), or an intended cluster at the address of a node that production had removed (2 of 2).

**Cause.** The client waits only 250 ms after the first answer. The fix of [2250](2250-command-used-the-only-cluster-that-answered.md) gave an address 3 s only if its silence would refuse the command,
so the exception for tunnels also removed their second probe. A former node's address counted as much as a member's.

**Fix.** Before a change, every silent address that is not a member's gets 3 s, and an answer for another cluster refuses the command. `GET /v1/node-addresses` lists members and former nodes apart.

**Rejected.** The same wait for a member's address would delay `pause-writes` and every other command by 3 s beside a frozen node, and a longer pause would still defeat it. That case stays a known issue.

**Cost.** A change waits 3 s for a former or tunnelled address that drops packets. One that refuses the connection costs nothing.

**Tests.** admin `TestSlowTunnelToAnotherClusterIsRefused` and `TestSlowClusterAtTheAddressOfAFormerNodeIsRefused`.

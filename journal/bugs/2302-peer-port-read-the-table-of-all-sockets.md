# Nodes with a users file did not rejoin beside many sockets

**Found by** an independent model that tested the fixes of identity and fencing. A regression of bug 2252.

**Symptom.** With a users file, no TLS and 60,000 sockets on the machine, a restarted node had not rejoined after 40 s.

**Cause.** The peer port parsed `/proc/net/tcp` for each connection. Callers timed out and dialed again, and each closed connection cost four reads of the table.

**Fix.** One `sock_diag` request for the connection's addresses and ports, which is a hash lookup in the kernel.

**Tests.** auth `TestLookupOfTheRemoteOwnerDoesNotVisitOtherSockets`, `TestOnlyAnOpenConnectionHasARemoteOwner`, `TestRemoteOwnerIsThatOfTheConnectingSocket`.

**Cost.** A dependency on `vishvananda/netlink`. That configuration needs a kernel with `tcp_diag`, and access to netlink sockets.

**Rejected.** The library's `SocketGet` makes the kernel visit every socket, and matches only the ports.

# Without a coordinator, redirects ignored a returned leader

**Found by** an independent model that tested the core. All other nodes redirected to a dead node 20 s after the failover.

**Cause.** Only a coordinator clears a node's down mark. The rings skipped such a node, and the router discarded it as a leader.

**Fix.** A node that answers an invitation is polled. Each node pings the leaders that are marked as down, and routes to those that answer.

**Cost.** One ping per second from each node to each such leader.

**Test.** membership `TestRedirectNamesALeaderThatReturnedWithoutACoordinator`.

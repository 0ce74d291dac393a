# A redirect let a command pass a failed write of its key

**Found by** an independent model that read the client libraries. A test with a simulated cluster then showed the replies; the reordering itself was not reproduced.

**Symptom.** Two pipelined writes of one key got `MOVED` to two nodes, or `TRYAGAIN` and `MOVED`. go-redis and valkey-go follow each redirect at once, so the second can be applied first.

**Cause.** Routing came before the check for failed writes of the key.

**Fix.** Such a command gets `TRYAGAIN`, unless the earlier write was redirected to the same node.

**Limit.** The check runs when the command arrives. It does not cover an earlier write that is still in flight then, or a `TXN`, which is routed by its id.
No fix was tried for that. `TestKnownIssueRedirectPassesAWriteThatIsRefusedLater` shows it.

**Cost.** A few more `TRYAGAIN` replies in place of `MOVED` during a change of leader.

**Test.** frontend `TestRedirectDoesNotLetACommandPassAFailedWriteOfItsKey`.

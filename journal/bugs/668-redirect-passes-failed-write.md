# A redirect let a command pass a failed write of its key

**Found by** an independent model that read the client libraries. A test with a simulated cluster then showed the replies; the reordering itself was not reproduced.

**Symptom.** Two pipelined writes of one key got `MOVED` to two nodes, or `TRYAGAIN` and `MOVED`. go-redis and valkey-go follow each redirect at once, so the second can be applied first.

**Cause.** Routing came before the check for failed writes of the key.

**Fix.** Such a command gets `TRYAGAIN`, unless the earlier write was redirected to the same node. The reply writer decides, because only it knows all earlier replies.

**Failed attempt.** A check on arrival missed an earlier write that was still in flight, a command that was redirected after its submission, and a command queued in `MULTI`.

**Limit.** A `TXN` is routed by its id, so it is always redirected.

**Cost.** A few more `TRYAGAIN` replies in place of `MOVED` during a change of leader, and a second map of failed keys. A command queued in `MULTI` is checked against its
whole slot, because a client resends the whole `MULTI` after the first redirect.

**Tests.** frontend `TestRedirectDoesNotLetACommandPassAFailedWriteOfItsKey`, `TestRedirectDoesNotPassAWriteThatFailsLater`, `TestSubmittedWriteIsNotRedirectedPastARefusedOne`,
`TestBusyKeyIsRedirectedAfterTheReplyOfItsRefusedWrite`.

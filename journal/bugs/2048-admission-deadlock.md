# One pipeline deadlocked in admission

**Found by** an independent model that reviewed the design. After slow writes, 300 `TXN`s on one key and an `MSET` of 10,000 keys in one pipeline got no reply,
and the node did not stop on SIGTERM.

**Cause.** The `MSET` held its permit while it waited for the earlier calls. Those were deferred, and needed that room to be admitted again. Their wait had no deadline.

The same review led to three more faults. A write occupied its windows in the order of its keys, so two writes could each wait for the other's. Nothing woke a waiter
when a window's pause ended. A refused write kept the credit of an earlier window, which a closing connection leaked for good.

**Fix.** A call that runs alone waits before its admission. Windows are acquired in one order, a waiter checks its window whenever it wakes, and a refusal returns the credit.
No wait for a window exceeds 2 s.

**Tests.** frontend `TestLargeWriteHoldsNoPermitWhileItWaitsForDeferredTransactions`; pace `deadlock_test.go`.

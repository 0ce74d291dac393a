# Bug 2035: a pipelined MULTI released the watch before its reply had arrived

**Found by** an independent model that checked histories of requests.

**Symptom.** A client pipelined a second `MULTI` behind a watched `EXEC`, lost the replies, and resent both. The resend overwrote an acknowledged write, or applied a debit twice.

**Cause.** The server took the connection's next transaction as proof that the client had its reply, and deleted the watch.

**Fix.** Nothing counts as proof. A watched `EXEC` replaces its watches by a digest, which only time deletes ([rule 2](../exec-without-its-watch.md)). It needs cluster version 5.

**Cost.** One more record for each watched `EXEC`, for 20 to 24 minutes, and [bug 2042](2042-plain-multi-looks-like-a-resend.md).

**Test.** kv `TestExecRunsAtMostOnce`; clients `TestExecIsNotRepeatedIfItsReplyMayBeLost`.

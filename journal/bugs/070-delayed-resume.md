# Bug 70: a delayed resume-writes ends a later pause

**Found by** an independent model that tested operations.

**Symptom.** A request that the network delivered late acted a second time.

**Cause.** The route was resent as idempotent, but had no id. `snapshots/settings` had the same fault.

**Fix.** The client sends an id in a header, which 0.2.0 ignores. The coordinator stores the response under it, and returns that to a resend.

**Attempts, cost and limits.** A field in the body would be refused by 0.2.0. The id is forwarded between nodes only from cluster version 3.

**Test.** security `TestAdminRequestDoesWhatItSaysOnceOrIsRefused`.

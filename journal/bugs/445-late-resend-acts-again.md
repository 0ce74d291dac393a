# A late resend of an admin request acted again

**Found by** an independent model that tested the clients and the admin API.

**Symptom.** After 32 other commands, the resend of a release removed a later hold. After 64, that of a restore restored again.

**Cause.** The coordinator knew 1,024 ids, but passed a known id to its handler, which remembered fewer.

**Fix.** The log of ids records that a request has succeeded. A handler that no longer has its result answers 409 and does not act. Changes of
placement remember 1,024 ids themselves. The catalog cannot, because it is rewritten for each recovery point.

**Cost.** One more commit of the system group for each request with an id.

**Test.** snapshot `TestResendDoesNotActAfterItsResultWasDropped`.

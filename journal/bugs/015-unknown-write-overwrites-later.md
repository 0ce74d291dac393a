# Bug 15: an UNKNOWN write overwrites a later one

**Found by** an independent model that tested the documented limits.

**Symptom.** A pipelined `TXN` ended as `UNKNOWN`, the next one on its key got `OK`, and the first then committed over it.

**Cause.** The answer `UNKNOWN` released the successors although a shard had no intent yet.

**Fix.** A connection refuses the commands on the keys of a refused or undecided write that it received before sending that reply
(`frontend/failed_keys.go`). Increments and bounds are exempt there. For them, the coordinator starts nothing on a slot whose shard has not voted on
an `UNKNOWN` attempt (`txn/undecided_slots.go`).

**Attempts, cost and limits.** If a derived refusal opened a period of its own, a busy key on a shared connection would be refused for ever, so it
ends with its cause. The first txn test passed without the fix, because its debit started early enough to name the credit in its request. A command
that arrives after the `UNKNOWN` reply was sent is concurrent with that write, as before.

**Test.** frontend `TestCommandsBehindAFailedWriteOfTheirKeyAreRefused`; txn `TestDebitDoesNotOvertakeItsUndecidedCredit`.

# Bug 2140: a MULTI with an oversized value applied its other commands

**Found by** an independent model that tested clients.

**Symptom.** In `MULTI`, `DECRBY balance`, `SET journal` with over 4 MiB, `EXEC`, only the debit was applied. Every other limit refuses the whole `MULTI`.

**Cause.** Keys were checked when a command was queued, but values only at `EXEC`, where an error fails just its own command.

**Fix.** A command with an argument over 4 MiB is refused when it is queued, so `EXEC` gets `EXECABORT`. An `APPEND` that grows a value past the limit is still an error at run time.

**Test.** frontend `TestOversizedValueAbortsItsWholeMulti`.

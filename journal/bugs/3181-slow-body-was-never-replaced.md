# A slow or stalled body was not replaced

**Found by** a comparison of the driver of 0.3.1 with Amazon's guidance, and a mock server.

**Symptom.** A read whose body stalled took 4.1 s although its second try had answered after 1 s. One whose 1 MiB trickled in took 9 s.

**Cause.** The second try waited for the mutex of the caller's buffer. Any byte counted as progress, so a slow body got no second try.

**Fix.** A later try reads into its own buffer, and a slow body is repeated once. `TestSecondTryReplacesASlowOrStalledBody` covers both.

# The payments example answered 503 to an oversized read

**Found by** an independent model that tested clients.

**Symptom.** A read with an account name of over 16 KiB got 503, which tells the caller to repeat it.

**Cause.** Reads did not check their parameters, and the cluster's error for the key's size had no status of its own.

**Fix.** An account name or `after` of over 4 KiB gets 400.

**Cost.** None: an account name has at most 64 bytes.

**Test.** payments `TestReadWithAnOversizedParameterIsInvalid`.

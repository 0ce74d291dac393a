# Bug 301: over TLS, a debit overtakes its refused credit

**Found by** an independent model that tested the fixes of reads and logins.

**Symptom.** 16 to 22 of 40 pipelines of several TLS records ended in a final `GUARDFAILED`.

**Cause.** Each record counted as a new socket read, although all had arrived.

**Fix.** Reads are counted below TLS.

**Test.** frontend `TestRefusedWriteRefusesItsKeyInALaterTLSRecord`.

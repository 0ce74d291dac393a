# Bug 22: examples report an error for an applied transfer

**Found by** an independent model that tested clients.

**Symptom.** At `--max-clients`, `transfer()` raised an error for transfers that were applied.

**Cause.** The examples took every `ERR` as final, and the Python one did not catch the errors of a shared broken connection.

**Fix.** Every example, the payments service and `import` retry that reply. The Python example retries every exception but a final reply.

**Test.** The four tests in `test/clients/resend*_test.go`.

# Bug 226: a MULTI of 4.9 MB is refused as over 16 MiB

**Found by** an independent model that tested clients.

**Symptom.** It had 700,001 arguments.

**Cause.** The limit counted 24 bytes of memory for each argument.

**Fix.** Bytes and arguments are limited separately, as documented.

**Test.** frontend `TestMultiAcceptsAsManyArgumentsAsOneRequest`.

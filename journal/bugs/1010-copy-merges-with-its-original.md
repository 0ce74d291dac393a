# A copy merged with its original

**Symptom.** A copy with the original's `--join` list or some of its addresses could join it, which lost writes and quarantined nodes. An empty
server could join a copy even with `--cluster`.

**Cause.** Both had one cluster id, and the nodes guessed from addresses which of the two a server belonged to.

**Fix.** A copy under another deployment name refuses to start, and `node fork` gives it another id. See [declared identity](../declared-identity.md).

**Tests.** `TestCopyAtAnotherAddressRefusesToStart`, `TestForkAtFormerAddressesStaysApartFromProduction`.

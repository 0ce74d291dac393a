# 2081: A re-formed system group took its recipients from an unsigned repository

**Found by** the project's own review.

**Symptom.** Anyone who could write to the repository could record a key, for which a recovered cluster then encrypted all cuts.

**Cause.** The recovery adopts missed settings, so that it undoes no key rotation, and made no difference between signed and unsigned ones.

**Fix.** Without a signature, it adopts only recipients that the catalog or the coordinator's identity files already have. For any other it takes no cut, and reports
`unsigned_recipients`, until the operator sets the recipients. Keeping the known ones instead could have encrypted for a retired key.

**Cost.** After a missed rotation to an offline key, backups of an unsigned cluster wait for the operator.

**Test.** `TestRecoveryTakesNoUnknownRecipientFromAnUnsignedRepository`.

# A takeover and a renewal held one incarnation

**Found by** the comparison of the code with `models/identity/identity.pml`.

**Symptom.** Two clusters with one id were both authorized by the same claim number.

**Cause.** A holder overwrites its entry, and a takeover appends the next one, so neither write excludes the other. Only the holder looked for the other's write.

**Fix.** A claimant that has appended an entry reads the previous one again, and loses if that has reached its number. Each side writes before it reads, so at least one sees the other.
The check also runs when a claim is repeated after a lost answer.

**Tests.** witness `TestTakeoverLosesToAConcurrentRenewal`.

**Cost.** One more read for the first claim of a term, and for each claim in a write-once store. If each side sees the other, both start new series.

**Alternatives.** Letting the earlier entry win for all readers fails: its write can arrive after the takeover has been confirmed.

# A refused write stopped commands on other keys of its slot

**Found by** an independent model that tested the first fix of bug 673. No release has the fault.

**Symptom.** On a nearly full disk, the pipeline `DEL {t}b`, `SET {t}a 1`, `GET {t}b`, `DEL {t}c` got `TRYAGAIN` for the read and the last deletion too.

**Cause.** The proposal queue refused everything behind a refused proposal with the same token, and the token named only the connection and the slot.

**Fix.** The token is removed. The queue asks the connection, which tracks failed writes by key (bug 673).

**Cost.** See bug 673.

**Test.** frontend `TestRefusalInTheQueueRefusesOnlyLaterRequestsOfItsKeys`.

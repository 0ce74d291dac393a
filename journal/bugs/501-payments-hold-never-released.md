# The payments example never released some holds

**Found by** an independent model that tested clients. With 1% of peer packets lost, 2 of 2,882 and 5 of 2,285 expired holds kept their money.

**Cause.** A scan showed the queue's key before a separate read showed the state of the same transaction. The release took the missing state for a finished hold, and deleted the key.

**Fix.** That deletion has the guard `IFNE state authorized`.

**Cost.** It involves one more key.

**Test.** payments `TestHoldStaysQueuedIfItsStateIsNotYetVisible`.

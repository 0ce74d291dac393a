# A confirmed repair erased a second loss

**Found by** an independent model, before any release had the checksum.

**Symptom.** While cuts were PARTIAL, a start from volume snapshots split another transfer. No redo ran, and the report did not change. After `--confirm-repair`, a COMPLETE cut had half of that transfer.

**Cause.** The cluster recorded only that the total was not zero, and the confirmation subtracted whatever it measured.

**Fix.** It records the total that the report explains. Any other total starts a redo, and a confirmation subtracts only the recorded one.
The shares are stored before they are sent, so that a successor finishes an interrupted confirmation instead of taking it for a loss.

**Test.** `TestSecondLossWhileCutsArePartialGetsItsOwnRedo`.

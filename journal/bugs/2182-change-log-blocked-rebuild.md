# A shard's change log blocked its rebuild

**Found by** reading the transfer, after the scenario of bug 2058 had failed once more on a loaded machine.

**Symptom.** A replica that fitted on a disk was refused, until backup had merged its changes.

**Cause.** A complete state comes with its retained changes, which can be as large. The receiver reserved space for both, while the planner counts only the state.

**Fix.** If both do not fit, the receiver asks for the size of the state alone, and discards the changes. A sender of 0.3.0 does not answer that call, and its state is refused as before.

**Test.** `TestStateIsReceivedWithoutChangesThatDoNotFit`.

**Cost.** If that replica leads before the next merge, the shard uploads a full copy.

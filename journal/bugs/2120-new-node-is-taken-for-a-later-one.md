# A new node was taken for one that joined after the copies

**Found by** the whole-node simulation, after the fix of bug 2003.

**Symptom.** A server that joined within milliseconds after `node accept-disk` was told that it was lost, and exited.

**Cause.** An accepted node excluded every id that its topology had not assigned, until that topology changed. The new node called it before the change arrived.

**Fix.** The exclusion ends with the admission. Before that, the first handshake of such a caller waits a second for a topology that lists it.

**Tests.** identity `TestAcceptedDiskDoesNotExcludeANodeThatHasJustJoined`; the action `copy-all-and-join` of nodesim.

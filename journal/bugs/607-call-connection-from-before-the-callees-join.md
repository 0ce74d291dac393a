# A call connection outlived the callee's join

**Found by** the model that fixed bug 424, in 1 of 20 repetitions of a test. `shard recover` refused, because a node behind an injected partition still answered at its address.

**Cause.** The rest of bug 691. A connection to a server that had not joined yet identified neither end, and stayed in the caller's pool. It bypassed injected faults, and its caller counted as no member.

**Fix.** The callee closes such a connection after each call from a member. A recovery also asks a node a second time before it refuses.

**Cost.** One handshake for each call to a server that has not joined.

**Test.** transport `TestCallAfterTheCalleeHasJoinedUsesNoEarlierConnection`.

# An outdated bound of a peer's clock expired keys a day early

**Found by** an independent model that tested wrong clocks.

**Symptom.** One node's clock was a day ahead, and was corrected while the node was stopped. A second node's clock then stepped ahead, and the first
one started. 74 of 100 keys with a TTL of an hour were deleted, although at most one clock was wrong at any time.

**Cause.** A node keeps the highest sample of a peer's clock as its lower bound, so that network delay does not set a group's time back. Only an echo lowered
that bound, and until then it formed a quorum with the local clock. The same happened without a restart, to a peer that could not hear the query.

**Fix.** Only the samples of the last two ticks of the current contact move a group's time forward (`clockBounds.selectNearest`). An older bound can only keep it from moving back.
Resetting the bounds of a silent peer was rejected: it would set the time back after a stall of the network, and miss the peer that stays heard.

**Test.** multiraft `TestOutdatedBoundOfAPeerDoesNotAdvanceAGroupsTime`.

**Cost.** A replica that is created while all messages are delayed starts with a time that lags by the delay. Its TTLs are extended by that lag.

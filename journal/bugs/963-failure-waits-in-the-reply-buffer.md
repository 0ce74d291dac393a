# A failure ended before its reply was sent

**Found by** a model that read the code for bug 911. Only a unit test shows it.

**Symptom.** A pipelined write could pass a failed write of its key, although it arrived up to 100 ms before that reply.

**Cause.** A failure ends when its reply is encoded. The reply then stayed in the buffer while the next one waited for an election.

**Fix.** The writer sends its buffer before it waits for a leader.

**Cost.** One more socket write during an election.

**Test.** frontend `TestFailureIsSentBeforeALaterReplyWaitsForALeader`.

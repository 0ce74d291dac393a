# Transactions took a second after repeated pauses

**Found by** a restored model test, and on real processes by an independent model that tested overload. Around a pause of 340 ms with reset connections, replies took 1.0 to 1.2 s.

**Cause.** For 10 s after a node's first stall, a request to it counted as late and not lost. It was awaited for 800 ms, and repeated only after 1 s.

**Fix.** That history of stalls is gone. A request is repeated when its node falls silent and when it resumes, and is answered once the node is suspected. Only on a congested
network are resends rarer. The slowest replies around five such pauses took 217 to 279 ms.

**Cost.** A second stall of 200 to 800 ms gives `UNKNOWN`, as the first does.

**Tests.** txn `TestRepeatedPausesOfANodeDelayNoTransactionAfterItResumes`, `TestSuspectedParticipantGetsEarlyAnswers`, `TestBriefStallOfAParticipantGivesNoUnknown`.

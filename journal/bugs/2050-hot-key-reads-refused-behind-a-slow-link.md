# A third of a hot key's reads were refused behind one slow link

**Found by** an independent model that tested overload. One link with 50 ms each way, and no failure, gave 34% of the `GET`s of a hot account `TRYAGAIN`.

**Cause.** The timeout of a probe followed the quorum check of the reader's own shard, but the probe goes to other nodes.

**Fix.** A probe that is answered after 60 to 400 ms gives plain reads the timeout of 400 ms for a second. If a probe that starts meanwhile is late too, that lasts 30 s.
A pause gives its late answers all at once, so separate pauses do not add up. In that load, 6 of 1,000 reads were then refused.

**Open.** The reads before the first late answer are still refused. Until then the node looks frozen, and a read beside a frozen node must end within 100 ms.
Waiting for the transport's suspicion would serve them, but takes 200 ms, and the home would have to report a suspected participant.

**Cost.** After such answers, a read whose outcome only a frozen node knows waits 400 ms.

**Tests.** txn `TestProbeWaitsForAHomeThatKeepsAnsweringLate`, `TestSeparatePausesOfAHomeDoNotExtendTheTimeoutOfProbes`, `TestKnownIssueFirstReadBehindANewlySlowLinkIsRefused`.

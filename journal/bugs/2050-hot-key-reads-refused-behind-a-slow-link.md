# A third of a hot key's reads were refused behind one slow link

**Found by** an independent model that tested overload. One link with 50 ms each way, and no failure, gave 34% of the `GET`s of a hot account `TRYAGAIN`.

**Cause.** The timeout of a probe followed the quorum check of the reader's own shard, but the probe goes to other nodes.

**Fix.** A probe that is answered after 60 to 400 ms gives plain reads the timeout of 400 ms for a second. If a probe that starts meanwhile is late too, that lasts 30 s.
A pause gives its late answers all at once, so separate pauses do not add up. In that load, 6 of 1,000 reads were then refused.

**Second fix.** Those 6 came before the first late answer, which takes two round trips. The other messages of the home resume after half of one, and those of a frozen node do not.
From its second tick a probe pings the home. It outlasts its timeout while a ping takes 30 ms or more and a message has arrived within 70 ms (`transport/path_delay.go`).
The ping is needed because a healthy home that waits for a frozen participant keeps sending too. The same load then had no refusal in four runs and one in the fifth.

**Open.** The first reads are still refused if the link delivers nothing for the 60 to 80 ms of the timeout, which looks exactly like a freeze, or if the slow node is a participant that the home
must ask. Waiting for the transport's suspicion would serve them, but takes 200 ms, and a read beside a frozen node must end within 100 ms.

**Cost.** After such answers, a read whose outcome only a frozen node knows waits 400 ms. A node with a late probe sends its home up to ten pings a second.

**Tests.** txn `TestProbeWaitsForAHomeThatKeepsAnsweringLate`, `TestSeparatePausesOfAHomeDoNotExtendTheTimeoutOfProbes`, `TestFirstProbeWaitsOnlyForAHomeThatKeepsSendingOnASlowPath`,
`TestKnownIssueFirstReadBehindANewlySlowLinkIsRefused`; transport `TestPathIsSlowOnlyIfItsNodeKeepsSendingAndAnswersLate`.

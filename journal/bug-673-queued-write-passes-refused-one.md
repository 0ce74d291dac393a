# A queued write passed a refused write of its key

**Found by** an independent model that tested requests. 0.2.0 has the fault too.

**Symptom.** Two pipelined `SET`s of one key got `TRYAGAIN` and `OK` on 39 of 86 connections while both followers were frozen. On a nearly full disk, a `DEL` passed the refused `SET` before it, 20 times of 20.
A resend of the first write then undoes the second.

**Cause.** The front end refuses what it has not submitted yet. The second write was already in the leader's queue, which refused proposals one by one.

**Fix.** A proposal has a token for its connection and slot. A refusal in the queue also refuses the later proposals with that token. Neither case appeared in a rerun of its script.

**Rejected.** Refusing the whole queue would cost the writes of other connections in an overload.

**Limit.** A write that is between the front end and the queue at the moment of the refusal still passes. No fix was tried for that, and
`TestKnownIssueProposalInTransitPassesARefusedOneWithItsToken` shows it. A write that already waits in the log for a locked key continues too, as docs/commands.md says.

**Cost.** Queued writes of other keys of that slot and connection are refused too, also deletions on a full disk.

**Tests.** multiraft `TestExpiredProposalRefusesTheQueuedOnesWithItsToken`, `TestFullDiskRefusesAnEssentialProposalBehindARefusedOneWithItsToken`.

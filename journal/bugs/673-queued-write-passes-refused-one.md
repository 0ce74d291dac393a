# A queued write passed a refused write of its key

**Found by** an independent model that tested requests. 0.2.0 has the fault too.

**Symptom.** Two pipelined `SET`s of one key got `TRYAGAIN` and `OK` on 39 of 86 connections while both followers were frozen. On a nearly full disk, a `DEL` passed the refused `SET` before it, 20 times of 20.
A resend of the first write then undoes the second.

**Cause.** The front end refuses what it has not submitted yet. The second write was already in the leader's queue, which refused proposals one by one.

**Fix.** The queue reports each failure to the connection at once (`OrderChecker.RecordFailure`), and repeats the connection's check of failed keys just before
a proposal enters the log (`CheckOrder`). That also covers a write that is between the front end and the queue at the moment of the refusal.

**Failed attempt.** A token for the connection and slot missed writes in transit, and refused other keys (bug 801).

**Rejected.** Refusing the whole queue would cost the writes of other connections in an overload.

**Limit.** A write that already waits in the log for a locked key continues, as docs/commands.md says.

**Cost.** One indirect call and one atomic load for each proposal, while its connection has no failed write.

**Tests.** multiraft `TestExpiredProposalRefusesTheQueuedOnesOfItsKey`, `TestFullDiskRefusesAnEssentialProposalBehindARefusedOneOfItsKey`,
`TestProposalInTransitDoesNotPassARefusedOneOfItsKey`.

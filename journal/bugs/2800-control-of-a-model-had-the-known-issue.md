# 2800: The control of an expected-failure test had the known issue too

**Found by** CI. pace `TestKnownIssueResendsWithoutBackoffSustainTheNetworkLimit` failed with 14,599 refusals in its control. That did not repeat in 60 runs.

**Cause.** The control removed the network limit, and kept the trigger of [bug 2341](2341-resends-sustain-the-network-limit.md), the processor time that resends take.
Real processes had already shown that the refusals can last without that limit. The order of the model's goroutines varies, so the model can show it too.

**Fix.** The control now leaves out the trigger, and keeps the network limit, as every server does. A resend costs a twelfth of the processor time, and the test again expects no refusal.
Controls with none, a twelfth, a sixth and a third of that time had no refusal in 20 runs each. The expected failure is unchanged, and bug 2341 stays open.

**Rejected.** A fixed order of the goroutines needs hooks in the controller, because one finished write can wake several waiters.

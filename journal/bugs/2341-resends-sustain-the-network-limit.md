# Resends without a backoff sustain the network limit (open)

**Found by** an independent model that tested the fix of [bug 2047](2047-packet-loss-taken-for-congestion.md). Three nodes on one core served 3,000 transfers a second, whose clients resent every 100 ms.
After a loss of 25% for 3 s, goodput fell to between 120 and 400 a second, and refusals lasted over 20 s in three of four runs. Release 0.3.0 does the same. With three cores they end within 2 s.

**Probable cause.** The resends take the processor, so admitted writes exceed 500 ms and count as lost, which renews the network limit. Refusals ended 3 and 9 s after the loss in
two further runs, and after 1 and 2 s with a build that has no network limit. A model in which resends delay the admitted writes almost always recovers without it, and rarely with it.

**Failed attempt.** The limit does outlast the congestion: late writes renewed it while TCP showed none for 10 s. But it is not the only cause. In a later series, a build without any network limit
also refused until the end of both its runs, 20 s after the loss, at 220 to 1,700 commits a second and with four times as many undecided payments. So a rule that ends the limit sooner cannot fix this.

The core is busy with about 25,000 resends a second, on thousands of connections. In a profile of one node, half of the samples were in connections, mostly in their system calls and not in admission.
Each hop of an admitted transaction queues behind them. A later refusal would lower the rate of resends, but must come within 100 ms. What is left to try is a refusal that costs far less.

**Test.** pace `TestKnownIssueResendsWithoutBackoffSustainTheNetworkLimit`. Its model recovered in one of 49 runs, which failed the test, so it now looks for the violation in up to five runs. Its control is a node with spare processor time; see [2800](2800-control-of-a-model-had-the-known-issue.md).

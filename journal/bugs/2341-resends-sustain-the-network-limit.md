# Resends without a backoff sustain the network limit (open)

**Found by** an independent model that tested the fix of [bug 2047](2047-packet-loss-taken-for-congestion.md). Three nodes on one core served 3,000 transfers a second, whose clients resent every 100 ms.
After a loss of 25% for 3 s, goodput fell to between 120 and 400 a second, and refusals lasted over 20 s in three of four runs. Release 0.3.0 does the same. With three cores they end within 2 s.

**Probable cause.** The resends take the processor, so admitted writes exceed 500 ms and count as lost, which renews the network limit. Refusals ended 3 and 9 s after the loss in
two further runs, and after 1 and 2 s with a build that has no network limit. A model in which resends delay the admitted writes also recovers only without it.

**Not tried.** Late writes could renew the limit only together with a new retransmission. A network with a packet cap needs the limit, so that change must first be measured on one.

**Test.** pace `TestKnownIssueResendsWithoutBackoffSustainTheNetworkLimit`.

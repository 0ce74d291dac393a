# The payment workload and its check

## Problem

The ledger workload gives the id and each of three keys a shard of its own, has no reads and no expiry, and gives every generator
its own merchant. The customer's transfers touch one to four shards, and all of its clients meet at one account. Checking four small
snapshots on 50 generators had also taken over a minute, and the planned run has 30 snapshots and about 60 recovery points.

## One hot account for all generators

| Option | Outcome |
|---|---|
| A hot account per generator, in one slot | Rejected: it loads one shard, but not one key's escrow. |
| Only generator 0 uses the hot account | Rejected: at 500,000 transfers/s on 100 generators it would send nothing else, over one connection. |
| One shared key, and every generator reports its net change | Not needed, as the next row shows. |
| One shared key that no generator checks | Kept. If every private account matches its journal and the sum of all balances is conserved, the hot account is right too. |

A symmetric random walk leaves zero and rarely returns: at 5,000 transfers/s its deviation grows by about 4,000 per square root of
a second. So 60% of the hot transfers are credits for 45% of a 10 s cycle, and debits for the rest. The phase is a function of the
sequence number, which keeps each transfer recomputable by any generator.

The first version gave the journal keys with the hot hash tag the name of generator 0. One generator passed; three gave 120 false
violations. The test with several instances found it.

## Expiry

An absent journal key has either expired or was never written. The check first bounds the snapshot's instant with the keys that
never expire, usually to a few milliseconds. An expiring write acknowledged before that interval was applied, whether or not its key
is still there. Only a write that is both old enough to have expired and of unknown outcome stays undecided. It widens the allowed
range of its two accounts, and the total stays exact.

The final check of the live ledger resent undecided transfers. With ids reclaimed during the run, a resend can pay twice and the
checker would blame the store. It now sends the same id with a guard that cannot pass, which decides the transfer and writes nothing.

## Dividing the check

Each generator already read only its share of the slots, but sent what it found through generator 0. By calculation, 30 snapshots
of 75 million transfers on average would put 9 GB through that one process. Sending only the difference from the previous snapshot
would leave about 0.8 GB, and keep state between checks. Direct connections between all generators leave 180 MB for each of 50,
and removed code from the exchange. The price is one listening port per generator. The read-back of the live ledger also had only
256 requests outstanding per generator, and now has 4,096.

On separate machines (six two-core servers, 1,500 shards, 50 generators, S3, 6,000 transfers/s, one run each), the time outside the
load was 12.4 s with release 0.1 for 4 snapshots, and 18.3 s now for 4 snapshots and 6 recovery points. That run is too small to reproduce
the slow check, so the gain at full size is still only calculated.

## The generator's part in a collapse

In the same setting the payment workload collapsed: over half of one generator's transfers timed out. Reading the client showed that every `TRYAGAIN` or
`UNKNOWN` made each generator fetch the whole slot map, on a new connection, up to 40 times a second. It also resent every 50 ms. The refresh
interval now grows with the map, and a refusal for overload backs off exponentially and fetches nothing.

How much of the collapse that explains was not measured. Six local runs, meant to compare both clients, gave no report: the steps before
the final check had the load's 5 s timeout, which the backlog outlasted. They now have two minutes. One more run, far above the capacity of three
contended cores, had no violation but also no throughput, so the client was not the only cause there.

## Recovery points

No request encloses a recovery point, so messages cannot order it against the history. That one instant explains all keys needs no
clock. But `@TIME` selects by the cut time, so the check also requires the instant to lie near that time, and not before the
previous point's.

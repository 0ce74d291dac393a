# 2087: A barrier seems to delay reads when a member dies

**Found by** an independent model that tested reads under faults.

**Symptom.** Five nodes of 0.3.0 with links of 2 ms each led a hot key that `TXN`s from all nodes incremented. With a member killed during a barrier, the slowest `GET` on the other nodes took 117 to 156 ms.
The same kill without a snapshot gave 47 to 94 ms. These are medians of four trials, in two runs. With a frozen member, one of the two runs showed it.

**State: open, not investigated.** The cause is unknown, and there is no test.

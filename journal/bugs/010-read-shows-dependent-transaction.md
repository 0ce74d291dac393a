# A read showed a transaction without the one that it depends on

**Found by** an independent model that tested transactions. With no fault, 0.4% of `GET`, `MGET` and `PREFIXSCAN` replies had a refund without its
payment.

**Cause.** A plain read took every undecided intent of the leader's own term for uncommitted. A transaction can commit and enable another before this
shard hears of it.

**Fix.** One function, `needsProbe`, says when a read must ask: the intent is inherited, a barrier has held since its grant, a commit has become
visible on its key since then, or the read has several keys. After a probe finds a commit, the read starts again. On busy keys that would never end,
so from its second view it takes a read hold on its slot.

**Rejected.** Adding the commits that the probes find to the first view needs no hold, but is wrong: such a commit can depend on a transaction that
the view lacks (`BUG_GET_KEEPS_CAPTURE`). Probing every intent is simpler, but one unavailable shard would then fail `SCAN` and `DBSIZE` on healthy
ones.

**Cost.** A read of a key that transactions keep busy takes round trips to their shards and briefly delays new transactions of its shard. It gets
`TRYAGAIN` after 400 ms if those shards are unavailable.

**Test.** kv `TestReadProbesAnIntentThatALaterWriteMayDependOn`, `TestPlainReadFinishesOnBusyKeys`. `double_read.pml` finds the old rule with
`BUG_GET_IGNORES_LATER_COMMIT`.

**Measured** with 64 clients that increment one key in cross-shard transactions and 8 that read it without a pause, on three nodes that
share three cores of a busy machine. The runs alternated between a build with the old rule and one with the new rule.

| | Old rule | New rule |
|---|---|---|
| Transactions a second without readers | 5,928; 3,679; 3,458 | 4,659; 3,704; 3,084 |
| With the readers | 5,863; 4,391; 5,078 | 3,494; 3,484; 3,184 |
| p99 of `GET` in ms | 11; 20; 14 | 34; 31; 32 |

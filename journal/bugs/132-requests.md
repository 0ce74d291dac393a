# Pages that contradicted each other on requests

**Found by** an independent model that listed the promises of the documents.

**A snapshot never refuses a write, but a write behind a transaction can get `TRYAGAIN` during a barrier.** No fix is possible. Take a
write whose key stays locked for 70 ms, and a barrier that delays the lock's release by 40 ms. Running the write breaks the bound of
100 ms, and running it earlier breaks the transaction's isolation. The bound comes first, as the limit of P10 says.

**A due key is visible only under a transaction or in scans, but also to a read during a barrier.** No fix is possible. The read must not
wait for the barrier or be refused because of it, so it cannot log the expiry. If it reported the key gone, an entry that the barrier
holds could still extend the key, and so could a later leader whose clock is slightly behind. The key would then reappear.
docs/guarantees.md now names this case, which lasts as long as the barrier.

**32 MiB for a request, or for each shard.** The stronger statement was true: a `TXN` may write 32 MiB on each of its shards.
docs/commands.md now says so.

**A timeout above 1.5 s receives the reply, but `TRYAGAIN` can take 3 or 5 s.** The 1.5 s count from the start of a write. Before that it can wait for the
earlier transactions of its connection, or for memory. Refusing it sooner would fail pipelines and large requests that succeed today, and replies keep
their order in any case. docs/clients.md names both waits. The examples resend the same id after their timeout, so nothing is applied twice.

**Any other error would recur, but that of the client limit does not.** Both pages list it as retryable, and the examples resend: [bug 22](022-client-limit-taken-as-final.md).

**The payments example answers 409 to a reused id.** That is now true: [bug 23](023-payments-late-retry-declined.md).

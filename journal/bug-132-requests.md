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

# A shard that refused clients answered a read that another node had admitted

Only the node that received a request checked whether its shards awaited their checksum. A read-only `TXN` that began just before
`shard recover` therefore read half a transfer from a re-formed shard. The whole-node simulation showed it in 5 of 68 runs of one seed.

The shard's own leader now checks too: 0 of 80 runs.

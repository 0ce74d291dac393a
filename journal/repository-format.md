# The snapshot format

One format has to serve a full export, an increment every minute at 16,384 shards, a point lookup, a restore into another shard count,
signatures and encryption. `docs/snapshot-format.md` specifies the result. Sizes below are exact. Times were taken on a shared 32-thread
AMD EPYC VM at a load average of 40 to 480, so they are noisy and pessimistic.

## A small manifest and a separate shard table

The first sketch had one manifest with every chain. At 16,384 shards that is 1.1 MB with one piece per shard, 8.6 MB with 8 and 68 MB
with 64. `list` would read all of it, and the coordinator's decision in the system group would be as large. So the manifest is about 500
bytes and names the shard table by hash. The table is uploaded before the decision, the decision is the manifest itself, and a successor can
publish it without any other state. Listing 10,000 snapshots in a directory takes 0.52 s, and `latest` 0.08 s
(`go test ./internal/repository -bench Listing`).

Putting the cut time in the object name would have made `list` a pure listing. It was rejected because a damaged manifest would stay in the
list, and because order must follow attempt numbers when clocks step.

## Incremental shard tables

**Wrong guess.** I assumed chains of about 8 pieces, for which a full table per snapshot is negligible. The exporter then chose chains of 48 to
64, to keep merges cheap. A piece takes about 65 bytes in the table, half of it a hash. With 64 shards and 1% of 20 MB changed, the table alone
would have been 0.6 times the changed bytes, against a budget of 0.5 for all overhead.

| Option | Bytes per shard and snapshot | Tables read | Result |
|---|---|---|---|
| Whole chains in every table | 1,826 (measured) | 1 | Replaced in the commit "Make shard tables incremental" |
| Only the last hash in the table, and each root names its parent | about half (estimated) | 1 | Not built: a merge needs hashes from the middle of a chain |
| Each table lists only its own pieces | about 65 (estimated) | Up to several hundred | Not built: each restoring node would read hundreds of MB |
| Deltas, and a full table every 16th snapshot | about 190, with a spike of 1,826 | 1 to 16 | Not built: the spike breaks the bound for that snapshot |
| Deltas, and each table lists a different 16th of the shards in full | **188** (measured) | 16, in parallel | Chosen |

Measured by `TestIncrementalTablesAreSmallAndNeedOnlyTheirReferences`: 64 shards, 200 snapshots, synthetic chains that grow, merge and restart like the
exporter's. At 16,384 shards on 1,000 nodes (`-bench ReadShards`) a table has 3.0 MB instead of 34.4 MB, and assembling all chains takes 0.17 s.

The cost: a snapshot depends on up to 15 earlier tables, as it already does on earlier packs, and deleting an increment frees its table only later.
That made `TestInterruptedDeletionIsFinishedByTheSuccessor` fail, because its kill point had only ever fired on old tables. Its setup now creates real garbage.

## Pieces

- The first block is stored inside the root. A small increment is then one zstd frame with one hash and one read, and the shard's clock and
  intents, which sort first, come with the index.
- Packs have no header or trailer. Every byte is under a hash of some piece, so no flipped bit goes unnoticed.
- The reader checks each block against its separators. Otherwise a forged index could make `get` and `dump` disagree while every hash is right.
- The content digest hashes each slot separately. A sum of per-key hashes is also independent of layout, but is open to generalized birthday
  attacks. One hash over all keys cannot be parallel. A slot never spans shards, so hashing per slot has neither problem.

## Encryption

A pack is one age file, read through `age.DecryptReaderAt`. Encrypting each block with age would cost about 200 bytes and an X25519 operation per
block; a data key with our own AEAD framing would be home-made cryptography. Members need only public keys. Two consequences:

- The plaintext shard table has the hash of each root, and a small piece (one balance) is guessable. Encrypted roots therefore carry a 16-byte salt.
- The scrub must work without a secret key, so the table also has a CRC-32C of each stored pack. SHA-256 there would add 28 bytes per pack and no protection that the piece hashes lack.

A rotation makes the next snapshot full. Re-wrapping the file keys would be cheaper, but needs an overwrite, and leaves data under a key that may be compromised.

## What is not proven

Removing the newest snapshots leaves an intact series. `verify` prints the end of the series so that an auditor can record it elsewhere.

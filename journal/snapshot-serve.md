# Serving a cut from the repository

Loading a cut into an engine takes time in proportion to its size. So `snapshot serve` gives the node's front end a topology of one
shard, and a store that reads blocks on demand and caches resolved values. Parsing, permissions and `executeRead` are the node's.

One Python client, a directory repository in the page cache, 16 shards, 200-byte values, four shared cores; three runs of 82 keys, each
compared with the live cluster. S3 was not measured.

| Keys | Process start to first reply | Other keys: median, maximum | Repeated: median, maximum |
|---|---|---|---|
| 400,000 | 29 to 34 ms | 0.7 ms, 4.7 ms | 0.17 ms, 2.0 ms |
| 4,000,000 | 23 to 29 ms | 0.7 ms, 13 ms | 0.12 ms, 3.1 ms |

The last two columns have the worst run. Pieces have only forward iterators, so `PREFIXSCAN REV` reads its whole range and keeps the
last page. `DBSIZE` reads the cut once.

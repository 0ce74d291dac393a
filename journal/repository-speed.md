# Speed of writing and reading snapshots

All figures are from a shared 32-thread AMD EPYC VM at a load average of 25 to 110, with files in the page cache. No quiet machine was free.
Single-core rates vary by up to a factor of 1.8 between runs, so only the larger differences below are established.

The data is from `internal/contents/benchmark_test.go`: *Balance* (7-digit values), *Document* (about 180 bytes of JSON, compressing to 22%) and
*Random* (1 KiB, incompressible). A read benchmark has a full snapshot and 7 increments that each change a uniform 1% of the keys.

## Commands

    STILLPOINT_TEST_DIRECTORY=D STILLPOINT_TEST_MEGABYTES=10000 STILLPOINT_TEST_SHARDS=64 \
      go test ./internal/contents -run '^$' -bench Read/DocumentPlain/Get -benchtime 1x
    stillpoint snapshot verify latest --repository D/DocumentPlaintext

Wall seconds of the whole process on all cores, range of 3 runs, Document, output to `/dev/null`:

| Snapshot | `get` | `verify` | `dump` | `dump --prefix` (one slot matches) | `diff` with its predecessor | Peak memory |
|---|---|---|---|---|---|---|
| 10 MB, 64 shards | 0.04 | 0.06–0.10 | 0.10–0.12 | 0.06–0.09 | 0.06–0.10 | 80 MB |
| 10 GB, 64 shards | 0.03–0.04 | 1.7–1.9 | 2.8–3.1 | 0.7–0.8 | 2.1–2.6 | 372 MB; `diff` 657 MB |
| 10 GB, 1 shard | 0.09–0.12 | 2.3–2.5 | | | | 261 MB |
| 1 GB, 16,384 shards | 0.08–0.11 | 2.2–2.9 | 2.8–3.5 | 2.1–2.8 | 3.1–3.7 | 455 MB |

`verify` of 10 GB takes 31 to 36 CPU seconds, about 300 MB/s per thread. The last row is bound by opening 131,000 small pieces. These commands were not timed on S3.

## Writing

`GOMAXPROCS=1 go test ./internal/contents -run '^$' -bench Write -benchtime 1x -count 8`: MB/s of records, fsync included, median (range). The versions ran
at the same time, and each row adds to the previous one.

| Version | Balance | Document | Document, encrypted | Random |
|---|---|---|---|---|
| First | 149 (126–205) | 187 (162–200) | 208 (129–238) | 448 (386–498) |
| Blocks end before 64 KiB, not after: one zstd block and no history buffer | 155 (135–227) | 194 (176–239) | 203 (161–233) | 549 (490–575) |
| Common prefix and order check in one pass of 8-byte words | 179 (146–248) | 199 (167–253) | 193 (173–253) | 530 (486–632) |
| Current, with no entropy coding after an incompressible block | 171 (137–238) | 207 (124–249) | 182 (161–239) | 562 (510–646) |

The target of 200 MB/s per core is met for incompressible data. For documents it is borderline on this loaded machine, and for tiny values it is missed.
Half of the time for documents is zstd's match finder at its fastest level, and a fifth is its entropy coder; SHA-256 is 3%. The next step would be a faster
codec such as S2. It was not tried, because an independent reader would need a less common library.

## Reading

One thread, MB/s, 3 runs with the versions side by side. Each row adds to the previous one.

| Version | Balance scan | Balance diff | Document diff | Document dump |
|---|---|---|---|---|
| First | 109, 111, 197 | 48, 52, 55 | 174, 188, 235 | 148, 158, 196 |
| Record lengths parsed without `base.Decoder` | 108, 132, 187 | 56, 58, 60 | 175, 179, 193 | 148, 162, 162 |
| A run of records from one piece costs one comparison each | 133, 164, 181 | 54, 66, 76 | 181, 192, 262 | 135, 146, 153 |
| JSON escaping by words (affects dump); `diff` visits only keys of unshared pieces (affects diff) | 161, 165, 166 | 134, 135, 138 | 235, 248, 249 | 180, 199, 205 |

A scan of documents stayed at 300 to 460 MB/s throughout. The two changes to the scan are within the noise; they were kept because the profile had
a third of the time for small records in the code that they shorten.

**The worst gap was `diff`**, which merged and resolved both snapshots in full. Two chains that share their first pieces can differ only at the keys of the
later pieces, so both cursors now skip to those. That doubles the rate for small records. Uniform changes to 1% of the keys still touch every block, and each cursor
decompresses it separately, so `diff` costs about as much as `verify` there. Sharing the decompressed block was not built. The shortcut
is off for a shard with expiring keys whose clock has moved, since a key can then vanish without a tombstone.

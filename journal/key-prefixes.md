# Confining users by key prefix

Any user with the role `write` could overwrite every team's keys. The command table already gave the positions of keys, so one check
before dispatch covers all commands. `TXN` adds the keys of its operations, and listings filter their pages instead.

## The users file

| Option | In release 0.2.1 |
|---|---|
| A fourth field, or a new role name | The line is malformed. A running node spares a user whom a malformed line names, so a newly confined user keeps all keys. A starting node refuses the file, which prevents a rollback. |
| A line that starts with `#!key-prefixes=` (chosen) | A comment. With the released binary, the open connection got `NOAUTH`, a login `WRONGPASS`, and other users still worked. |

The prefixes precede the hash, so a truncated copy cannot shorten one. `user add` keeps existing prefixes, because a change of
password would otherwise remove them.

## Listings

Filtering the keys of a page is not enough: a `CLUSTERSCAN` cursor contains the next key. The front end moves each cursor to the next
permitted prefix, which also skips other users' keys and needs no new peer message. A cursor can still show that a slot has other keys.
`DBSIZE` counts through the same pages, without a cache. `INFO` omits its key count.

## Cost

Four shared cores, alternating runs. The expected cost is one short comparison for each prefix and key, and no allocation.

| Measurement | Unconfined | Confined |
|---|---|---|
| CPU seconds of one server with one replica, `bench --workload ledger --rate 20000 --duration 3s`, three prefixes | 6.56, 6.50, 6.47 | 6.63, 6.30, 5.50 |
| Front end alone (`BenchmarkCommand`, depth 256, four prefixes), ns per `GET` | 482, 537, 569 | 560, 585, 629 |
| The same, `SET` | 523, 816, 857 | 680, 763, 838 |
| The same, `TXN` | 2,451, 2,816, 2,983 | 2,648, 2,812, 3,073 |
| CPU µs per `GET` of one server with one replica, `valkey-benchmark -c 8`, the third of three prefixes; median and range of 12 runs on a busy machine | 70.4 (50 to 90) | 71.2 (63 to 82) |
| The same with pipelines of 64 | 5.74 (5.31 to 6.01) | 5.77 (5.26 to 5.99) |

The best runs differ by 200 ns for a transfer that costs the server about 100 µs. Only `GET` exceeds the noise, with 50 to 80 ns: a tenth of
the front end's time without a store. On a whole server, the medians for `GET` differ by 1.2% and 0.6%.

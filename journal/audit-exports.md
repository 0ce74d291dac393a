# Exports, period checks and restore drills

## CSV without formulas

A value such as `=HYPERLINK(...)` must not run in an auditor's spreadsheet, and the export must be lossless.

| Option | Result |
|---|---|
| An apostrophe before the cell, the usual advice | Every program that reads the file gets a different value unless it knows the rule |
| Base64 for every cell that starts with `=`, `+`, `-` or `@` | Lossless, but each negative balance becomes unreadable |
| The same, except for negative decimal numbers | Chosen |

Two cases were not obvious. Base64 itself starts with `+` for the bytes 0xF8 to 0xFB, so that one case does get an apostrophe. And Go's CSV reader turns `\r\n` inside
quotes into `\n`, so text with a carriage return is encoded too.

## A period

Running `verify` on each of a month's 720 snapshots would read the data 720 times. A content digest needs the merged chain, so it cannot share work between
snapshots. The period check therefore verifies each distinct piece against its hashes, once, and computes no digest. It remembers one snapshot's pieces, since a
dropped piece never returns.

## A drill

Digests of a snapshot and of its restored copy differ as soon as one key expires. A digest that ignores keys expiring before a given time would need the operator
to choose that time, and would say nothing about what differs. `diff` now reads two repositories, and excuses a missing key only if its expiry time is at or
before the clock of its shard in the later snapshot.

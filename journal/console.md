# The console during an incident

Each refresh replaced the page's elements. A browser reports a click only if press and release hit the same element, so 11 of 60 clicks
were lost, and selected text vanished every 2 s.

| Option | Outcome |
|---|---|
| Act on the press instead of the click | Rejected: it does not keep selections or focus. |
| Skip refreshes while a button is down or text is selected | Rejected: a forgotten selection would freeze the page without saying so. |
| A framework with a virtual DOM | Rejected: the binary would embed a vendored bundle, and the build would need a second toolchain. |
| Compare the new elements with the old, and change only the differences | Kept, in about 30 lines. The test holds the mouse button down across a refresh. |

The list of attempts cannot say what is restorable: it ends at 200 and knows nothing of deletions. The page now reads the catalog's
list. Two years of hourly snapshots are 17,520 rows and about 2 MB, so it fetches them only when the status shows a change. An attempt is
shown as deleted only if it was already COMPLETE when that list was requested; otherwise every new snapshot would briefly look deleted.

While an export waited for a frozen node, the timeline named the healthy nodes as slowest, because only members that have answered
have a duration. An unfinished phase now names the members that have not answered.

## Waits for a frozen node

The chart showed a p99 of 8 ms while clients waited 2.2 s, because a request's time starts when the server reads it.

| Option | Outcome |
|---|---|
| Relabel the chart | Not enough: it still looked healthy during the incident. |
| Start at the kernel's receive time | Rejected: it costs every read, and a blocked connection sends one request, which no percentile shows. |
| Each process times its own pauses, and reports them to one sampled node | Kept. It costs five wake-ups a second, and covers nodes outside the sample of 16. |

A snapshot's size is read from its shard tables when it is selected. Keeping it in the catalog would have needed a new format, and left old snapshots without one.

## 400 real servers

`go test -tags external ./test/monitoring -run LargeRealCluster -console-nodes 400` opens the console of 400 processes with 800 shards. It checks the node map, the hot key,
a snapshot's timeline and size, and a killed node. It passed in 24 s on 32 cores. Its first version failed, because it wrote only one key: the chart samples 16 nodes, and
rightly said that those had answered no writes.

Its logs also showed that no process test had ever sent a datagram. The harness locked each port with the UDP socket of the same number, so every server fell back to TCP.
The lock is now an abstract Unix socket, and `TestTransfersUseDatagramsAndFallBackToTCP` counts the datagrams.

# 2623: A long `valkey-cli --pipe` got `MOVED` (open)

**Found by** an independent model that tested loads.

**Symptom.** One `valkey-cli --pipe` wrote keys of one node's slots to an idle cluster of three. After 7.8 s some got `MOVED`, and the tool exited with 1. Release 0.3.0 also does so after 7.8 s. No acknowledged write is lost.

**Cause.** The node is hot, so its leaderships move after 6 s, as they should for any hot spot. The tool follows no redirects.

**Why it stays open.** A node cannot tell whether a client follows a redirect before it has sent one.

| Rule | What it would break |
|---|---|
| Ignore the load of one or two pipelined connections | A client that multiplexes its requests on one connection to each node would keep its hot spot. |
| Ignore connections that have not read the slot map | Libraries read it on one connection of their pool, so most load would be ignored. |
| Wait longer on an otherwise idle cluster | Every hot spot would last longer than the documented 15 s, and a longer load would still fail. |

**Test.** membership `TestKnownIssueLongBulkLoadOfOneNodeMovesItsLeaderships`.

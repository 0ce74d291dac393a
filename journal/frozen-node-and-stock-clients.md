# Stock clients after a frozen node

## Problem

A shard has a new leader about a second after its node freezes. With the settings that we documented, clients took 3 to 34 s to follow, and valkey-glide
never did. A frozen process still accepts connections and acknowledges packets, so only a timeout reveals it.

## Causes

| Client | Cause | Remedy | First transfer after the freeze, s |
|---|---|---|---|
| go-redis | It retries a timeout on the same node, and asks one node at a time for the slot map. | A context for each attempt; ask all seeds at once | 2.1 |
| valkey-go | A context's timeout does not reload the slot map. | Reload every 500 ms | 2.6 |
| redis-py | The timeout, and then a backoff of seconds | No backoff | 2.1 |
| ioredis | A timeout does not reload the slot map. | Reload in the retry loop | 2.7 |
| node-redis | Its socket timeout restarts at each write, and it has no public reload. | A new client | 2.5 |
| valkey-glide | See below | A new client | 2.2 |

Each figure is one run on a busy machine (`go test -tags external ./test/clients -run /freeze -v`). At a load average of 370, five of the six still took 2.4 to 2.9 s,
and one took 5.3 s.

## valkey-glide

I suspected our slot map, which lists no replicas and lets nodes disagree briefly. Its log shows something else.

- Its request for the slot map has no timeout. With a check every second, the first one that chose the frozen node returned only when that node resumed, a minute
  later, and no further check started. That is why it never recovers.
- A `MOVED` reply makes it reload the map from all nodes, and it queues every request behind that. With a node frozen for 60 s, the healthy keys kept working.
  When I moved one healthy node's leaderships at 36 s, every key timed out from that moment, and 10 s later the client had reached its limit of requests in flight.
  It does not reload within 15 to 30 s of the last time, which fits a failure about half a minute in.

Valkey sends no `MOVED` after a failover, because no slot moves between healthy nodes. Stillpoint rebalanced leaderships among the survivors, and now
leaves them alone while a node is down.

## Other findings

The documented valkey-go example treated an `ERR` reply as temporary, because that library removes the code from the text. ioredis opens a connection for the slot map after each
redirect, and redirected most TXNs. Declaring the command's key leaves no redirect.

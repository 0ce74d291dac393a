# The peer transport

Every write crosses it twice, and barrier messages must never wait behind replication or for a dial.

## Design

- **One TCP connection for each lane and peer, used in both directions.** Replies then carry the TCP acknowledgements,
  and a member can answer ACQUIRE on the connection that PREPARE warmed, even if it could not resolve the sender. One
  connection for each direction is simpler, and was not built.
- **Order across reconnections.** Frames of a broken connection can still be in the receiver's buffers when those of the
  next arrive. Each connection starts with the sender's epoch, and the receiver drops the rest of an older one. With that
  check removed, `TestOrderHoldsAcrossBrokenConnections` fails within half a second.
- **Inline writes, under TLS too.** `tls.Conn` cannot resume a partial write, so a non-blocking write seemed to rule it
  out. The socket below it therefore appends to a buffer: TLS always succeeds, and the sender flushes what the kernel takes.
  A goroutine exists only while a link has a backlog.
- **Calls are HTTP/1.1** on connections that passed the peer handshake, which gives pooling and cancellation for free.
  Errors match by the text of their causes, so packages need no registry of sentinel errors.
- **A dead peer** is one whose Raft connection broke and whose redial is refused or reset. A process that is being killed can
  still accept a connection, so a reset during the handshake counts too.

## Measurements

A quiet 8-core AMD EPYC VM, three alternating runs, each variant changing one thing. The first table is
`go test ./internal/transport -run '^$' -bench .`, with both ends in one process.

| Variant | Round trip of 256 B, µs | with TLS | 64 KiB messages, MB/s | with TLS |
|---|---|---|---|---|
| **As shipped** | 41.6, 40.5, 40.3 | 46.6, 45.8, 43.9 | 1957, 1427, 1743 | 1037, 925, 1034 |
| Ordinary system calls instead of `RawSyscall` | 42.0, 46.0, 37.6 | 47.5, 48.2, 49.5 | 1732, 1876, 1752 | 925, 1054, 1043 |
| Always queue for a goroutine | 53.3, 41.2, 53.5 | 72.0, 67.0, 70.5 | 1605, 1794, 1551 | 768, 775, 736 |

The second is `stillpoint bench --rate 15000 --duration 6s` against `dev --nodes 4 --shards 120` on the same VM.

| Variant | Writes per server CPU-second | p50, ms | p99, ms |
|---|---|---|---|
| **As shipped** | 4299, 4289, 4185 | 1.21, 1.12, 1.29 | 2.76, 2.20, 2.79 |
| Ordinary system calls | 4366, 4019, 4167 | 1.03, 1.39, 1.26 | 2.18, 3.67, 2.67 |
| Always queue | 4310, 3793, 4309 | 1.00, 1.60, 1.02 | 2.04, 3.65, 2.10 |

## What that shows

- **Wrong guess:** both were expected to speed up the write path. In a loaded cluster neither is distinguishable from noise.
  A write takes over a millisecond, and the transport's two hops are about 40 µs of it.
- Inline writes save about 12 µs of a round trip, and 25 µs with TLS, when the process is otherwise idle. They stay for
  that, and because they spare the copy of the payload that queueing needs.
- `RawSyscall` stays for idle nodes. An ordinary system call wakes the runtime's monitor thread, which then polls for a while.
  In a separate measurement of a 13-node cluster on the shared development machine, it cut an idle node from 1.9% to 1.1% of
  a core. Such a call cannot be preempted, so each moves at most 512 KiB.
- TLS adds 5 µs to a round trip and limits one connection to about 1 GB/s.

Not built: skipping the read that returns `EAGAIN` after a short read. With edge-triggered polling, a FIN that arrives together
with data would be missed, and that is the signal for fast failover.

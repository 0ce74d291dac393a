# Transaction messages in datagrams

## Problem

A 4-core VM saturates at 11,000 to 17,000 packets a second, and the payment load on 400 servers needs 11,000 ([collapse-at-400-servers.md](collapse-at-400-servers.md)).
The goal was a third fewer. **The changes below reach about a fifth by calculation, and a quarter with a LIFO connection pool in the clients.**

16 nodes at 780 transfers a second have links as sparse as 400 at full load: ten messages a second. The command is
`benchmarks/transferprofile/measure.py NAME --nodes 16 --memory 512MiB --bench "--rate 780 --connections 8" --window 8`, one run each on four shared cores.

| For each transfer | 7d3558d | Datagrams |
|---|---|---|
| TCP segments between nodes | 22.5 | 17.6 |
| Of these, pure acknowledgements | 5.3 | 3.4 |
| Datagrams | 0 | 3.1 |
| Transaction packets, by the difference | 4.9 | 3.1 |
| Raft frames, which the full load shares | 13.9 | 14.0 |
| Packets from clients | 3.9 | 3.9 |
| CPU µs | 2,646 | 2,613 |

## Options

Only the first was built. The others are calculated for 400 servers, from 6,100 transaction packets a second and 1.25 ms for a hop.

| Option | Packets a second | Added to each message | Verdict |
|---|---|---|---|
| Datagrams | 3,900 | Nothing | Chosen |
| A grid of 20 by 20, in rounds of 10 or 20 ms | 3,300 or 1,900 | About 11 or 21 ms | A transfer has two to four messages in sequence. |
| Relays within replica sets, in rounds of 5 ms | 3,200 and their acknowledgements | About 5 ms | 133 sets are still too many destinations. |
| 20 hubs that rotate in rounds of 2 ms | 1,400 | About 8 ms | Needs aligned rounds, and exposes each message to two more machines, of which one in fifteen is slow |
| QUIC | As TCP | Nothing | It acknowledges as TCP does. |

## Design

- Each direction of a connection sends its own AES-GCM key through that connection, and the key ends with it. So certificates and revocation apply unchanged.
- Each datagram, and each write to the connection, repeats all unacknowledged messages. Messages stay ordered without a reorder buffer.
- There is no retransmission timer. On a quiet link, it would repeat every reply. The next message repairs a loss, or the ping that a waiting request causes after 80 ms.
- A link uses TCP while it has more than 1,400 bytes or eight datagrams in flight, and after a repair until a datagram has arrived. That covers blocked UDP too.

## Acknowledgements on client connections

Once its timer of 40 ms has sent an acknowledgement, Linux sends the next ones at once. Clearing `TCP_QUICKACK` after a late write prevents that. The table has the packets
that a server receives and sends for a transfer and a GET, in a loopback model with 100 generators and median latencies of 28 and 6 ms. One run of 6 s each.

| Connections of a generator to the server | Before | Cleared by the server | And by the generator |
|---|---|---|---|
| Four, at random | 3.85; 2.41 | 3.85; 2.30 | 3.42; 2.29 |
| One for reads and one for writes | 3.55; 2.44 | 3.56; 2.38 | 3.08; 2.37 |
| One | 2.99; 2.56 | 2.99; 2.54 | 2.76; 2.53 |
| A LIFO pool (`--no-pipelining`) | 3.43; 2.37 | 3.43; 2.20 | 2.96; 2.20 |

A server cannot remove its clients' acknowledgements. **The last column helps only `bench`**, unless an application sets the option too.

# Review of defaults and caveats

**Problem.** The docs and help texts had grown caveats. Each was reread with one question: does it excuse a wrong result, data loss
or a leak under default settings? All figures are from a shared 32-core machine at load averages of 70 to 1,400, so they are noisy.

## Changed

### A restore over a lost majority discarded the healthy shards

| Option | Result |
|---|---|
| Refuse without an explicit flag | Breaks the fixed interface: `restore ID --replace` must work unattended in that incident. |
| A snapshot with holes in the cluster's series | It would be listed as COMPLETE and become `latest`. Not built. |
| JSON Lines in each data directory | Needs local space, is spread over the nodes, and cannot resolve intents. Not built. |
| **A separate, unsigned repository under `salvage/`** | Reuses export, encryption and every reading command. It also keeps the surviving replica of each lost shard. |

It is a full export behind the fence, so a large cluster refuses clients for that long; only 0.7 MB was measured (406 ms of refusal,
S3). Exporting from pins after the switch would avoid that, but a crash would then lose the only copy.

### A pipelined debit could overtake its credit

On a real node, the second of 50 credit and debit pairs failed with `GUARDFAILED`, and that outcome is final for its id. Now `IFGE` and
`INCRBY` of one key wait for each other within a connection. The cost, with `bench --workload ledger` on three nodes (a quarter of the
transfers debit one merchant under a guard; one run each):

| Transfers/s | Before | Ordered |
|---|---|---|
| Closed loop, 512 outstanding on 12 connections | 8,604 | 1,497 |
| The same, one connection each | 7,198 | 7,160 |
| Open loop at 5,000 | 4,931 | 905 |

A connection that multiplexes independent transfers needs no order, so `TXN id UNORDERED` restores the concurrency, and `bench` sends it.
It is a keyword rather than a connection setting, so that it needs no hook in a library's connection set-up. One node then did 24,800, 31,700 and 29,200
transfers/s, against 33,300, 35,900 and 32,200 for the old build in alternating runs. The builds also differed in other commits, and I
did not find the cause of that gap. The keyword was later removed, when [speculation](pipelined-debits.md) made the ordered default as fast.

### One connection could take 1 GiB

After 3,000 small reads had opened the window to 256 values, 300 reads of a 4 MiB value took a node with `--memory 256MiB` to 1,076 MiB, and the
client was disconnected. A smaller window would slow all pipelines. Plain reads take their values when submitted, so the store now
stops after 16 MiB and the connection waits. Only reads through the log keep a window, capped at the largest values that fit the client memory.

My first version passed its unit test and still peaked at 1,115 MiB: the batch slice kept every answered request alive. A test of the
process's resident size now covers that. The peak is 253 to 257 MiB, and all replies arrive. A half-read, half-write peak load did
218,000, 248,000 and 245,000 writes/s, against 207,000, 212,000 and 205,000 before.

### Smaller changes

| Caveat | Change |
|---|---|
| `WATCH` only in the slot of the `EXEC` | Valkey allows any slot of the node, which is one shard. Any slot of the shard now works, and the differential test runs unrestricted on one shard. It also showed that a failed watch takes precedence over `CROSSSLOT`. Checking another shard's watches first would allow write skew, so that stays refused. |
| The safety snapshot becomes `latest`, so a repeated `restore latest` undoes the restore | A warning. The interface defines `latest`, and the second restore takes a safety snapshot too. |
| In a shared repository, `latest` can be another cluster's, or the empty replacement's | A warning, and the runbook notes the id first. |
| A restore right after one that filled the disk failed too, although the space was free again (found by a test on a 128 MiB tmpfs) | Staging pauses for up to 3 s, because erasure and the cached disk state lag. |
| A server that starts with a wrong clock shortens the retention of ids | First kept, as only an error out of 24 hours. It can apply a payment twice, so ids now age by [a clock in the log](retention-clock.md). |
| Removing the package left the server running | `preremove.sh` stops it. |
| "this node is not the coordinator" after a lost system group | The error now says what to do. |

## Kept

| Caveat | Why |
|---|---|
| A lost shard cannot be fenced | It is unreachable by definition. The command warns, and the runbook says to power the nodes off. |
| A rollback of all disks that saw a write is undetectable | The alternative keeps a bare majority from starting. |
| `import` overwrites keys, and is not atomic | That is the request, and what makes it repeatable after a failure. |
| A restore checks signatures only with `--public-key` | Trust has to come from outside the repository. The deployment guide sets it on every node. |
| Removing the newest snapshots passes `verify` | No repository can prove its own end. |
| A read during a barrier can return a key that is just due | It is linearizable, and reads must not wait. |
| Two reads can see half of a transfer | Each key is linearizable; only snapshots promise more. |
| A killed node leaves multipart uploads in S3 | Storage cost only. A bucket rule removes them. |
| The peer port trusts anyone without TLS | Beyond loopback that needs `--insecure`. |

## Two client failures that were not the server's

- **redis-py 4.3.4** drops its connection to a dead node, and then deep-copies its connection settings in order to reload the slot map. They
  contain a lock, so the copy raises `TypeError: cannot pickle '_thread.lock' object` before any live node is asked. The same copy fails against a healthy cluster.
- **valkey-benchmark** "stalled" in five consecutive rounds after a kill. Its sockets had no unread data, and it was still getting replies, each after
  1.5 s, the `UNKNOWN` timeout. In the same minute, unrelated new servers on that disk did not start within 20 s, so the shared disk had stalled.
  With the data on tmpfs, 109 rounds in the 70 s after a kill had no stall. That the first report had the same cause is likely, not shown.

## Running the guides

The code blocks of `docs/deployment.md` and `docs/runbook.md` were extracted and run in order, on five hosts made of network and mount
namespaces, with the real .deb and SeaweedFS. The S3 location and credentials were replaced, `ssh` and `scp` entered the namespaces, and a script
stood in for `systemctl`, running the unit's `ExecStart` as its user. So the unit passed `systemd-analyze verify`, but has not run under systemd.
The rolling upgrade, between two builds of one commit, failed none of 5,000 transfers.

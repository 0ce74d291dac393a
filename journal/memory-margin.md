# The margin of the memory budget

With `--memory 512MiB` the limit is 563 MiB. `test/memory` peaked at 494 to 583 MiB without cgo. With cgo, which `go test` uses by
default, it failed in most phases, at up to 697 MiB.

A temporary goroutine read `/proc/self/statm` and the runtime's memory classes every 10 ms, and wrote a heap profile at each new
maximum of the live heap. All runs shared 32 cores at a load average of 60 to 550. None had idle cores.

| Cause | Evidence | Change |
|---|---|---|
| glibc retains freed blocks of megabytes | 278 MiB outside the Go heap, for a block cache of 53. Afterwards, 76 or less at the peaks. | A fixed mmap threshold of 64 KiB |
| Every scan that had waited 2 s for memory started without it | 157 MB of blocks allocated by SCAN | One scan starts per 2 s without any release. Event loops skip the queue. |
| Garbage outruns the collector | The Go runtime was 104 MiB above its limit, with a live heap under it | The limit is 24 MiB lower at the same engine share. Request buffers and exports wait for a collection, and point reads wait before they copy. |
| Backup grew a compressed frame by appending | 33 MB in `appendFrame` | One allocation |
| Each replica holds a large TXN several times | 36 MB at the coordinator, 50 to 60 in intents, up to 42 in send queues | TXNs of 256 KiB or more share a quarter of the clients' memory |

Largest resident size in MiB, `go test -v ./test/memory -seed N`, one run per figure:

| Code | Seeds | Without cgo | With cgo |
|---|---|---|---|
| Before | 1, 1 | 521, 527 | at least 697, 636 |
| mmap threshold and scan queue | 1 | 515 | 538 |
| Also the lower limit and the further waits | 1, 3 | 514, 527 | 499, 496 |
| Also the bound on large TXNs | 1, 3, 4 | 506, 493, 487 | 488, 475, 531 |

1,000 concurrent PREFIXSCANs of cold 4 MB values peaked at 409 and 423 MiB without cgo, and 329 and 312 with it, at the code of the
third row. That load is not a test, because it passed with the old scan queue too (496 MiB with cgo). `scan_memory_test.go` checks the queue.

## Wrong guesses

- Read-only TXNs. The profiles from the TXN phases were full of the intents and messages of the earlier large TXNs.
- Backup's buffers. They were 27 to 38 MB at most in the profiles. They are still charged to no account.
- That a lower Go limit would lower the peak by as much. Without cgo it did not, because the live heap of large TXNs reached the limit.

## Open

The bound on large TXNs is per coordinator. Many coordinators can still send large intents to one node, which charges them to no account.
The run that reached 531 MiB, in its SCAN phase, was not profiled. The cost of these changes in throughput was not measured.

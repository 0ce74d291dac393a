# Mistakes on the command line, and the log pipe

## Flags that drop a value

`--public-key ""` passed an unsigned snapshot, and `--prefix a --prefix b` summed only `b`. Both come from the flag library: an empty
list element vanishes, and the last scalar wins. Checks in each command would miss the next flag, so one pass now parses the
arguments a second time and sees every pair.

The first version had no exceptions, and the real-process suites showed one that is needed: `--prefix ""` means all keys, and callers
use it. `server` only warns about a repeated flag, because supervisors append overrides and a refusal would keep a node down. Empty
environment variables stay "unset", as container tools expect, except for the flags that turn a protection on.

## The wrong cluster

| Option | Outcome |
|---|---|
| Call `status` first and compare the id | Rejected: it needs a coordinator, and the address can change between the two calls. |
| A field in every request | Rejected: every route would have to check it. |
| A header, checked before routing | Kept. The health probe carries it too, so a retry cannot move to another cluster. |

To refuse a mixed list, the client must hear from every address, but must not wait for a frozen one. It waits 250 ms beyond the first
answer, and up to twice that if the first answer was slow. If only the wrong address answers, only `--cluster` helps.

## The log pipe

Go ends a process on a failed write to descriptor 2 unless the program asks for SIGPIPE, even if the parent ignored the signal.
A stalled reader blocked every goroutine that logged, through the handler's mutex.

| Option | Outcome |
|---|---|
| Make the descriptor non-blocking | Rejected: the flag is shared with every process that has the pipe or terminal. |
| A plain queue | Rejected: an audit line must be written before its operation runs, or a crash hides it. |
| Refuse admin commands while audit lines cannot be written | Rejected: a dead log shipper would prevent a restore. |
| Wait up to 10 ms for the write, then queue | Kept. A stall delays only the first line. Audit lines have the last 7 of 8 MiB, and losses raise an alert. |

## Secrets in the audit log

A pattern over the raw request body missed query parameters, JSON escapes such as `\u0026`, and unknown fields. The log now has the
decoded request encoded again, and keeps only the URL parameters that are known to be public.

# Large read-only transactions collapsed, and starved small ones

**Found by** an independent model that tested overload. With 1,000 clients that each read 2 MB, goodput fell from 264 a second to 0, and up to 97% of another client's small reads were refused.

**Cause.** All reads above 1 KiB a key waited in one queue for 16 MiB, and each started just before its timeout. Every read also loaded its values once only to measure them.

**Fix.** A read waits at most 900 ms. Smaller reads bypass the queue in 2 MiB of their own. While reads are queued, one whose connection last read large values
waits before it is measured. Reads that have waited 100 ms share only half of the memory, so that small ones wait behind fewer values.

That load then kept 245 of 366 large reads a second, and no small one was refused or took 100 ms.

**Failed attempt.** The timeout and the bypass alone left the goodput at 0, because measuring took all processor time.

**Cost.** A small read that follows a large one on its connection waits with the large ones in an overload.

**Tests.** txn `read_only_test.go`.

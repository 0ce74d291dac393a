# 81: legal transactions took a participant to 2.8 times `--memory`

Found by an independent model that tested overload. Every node coordinated transactions of 12 MiB on one shard. With `--memory 512MiB`,
its leader reached 843 to 927 MiB among 48 nodes, and 1,446 MiB among 96.

**Cause.** The transport allocated a whole message before the transaction service reserved memory for it, so each peer held one that no account knew of.

**Fix.** A transaction message of over 32 KiB reserves its length before it is read, and TCP holds the other senders back. A sender that stops within
such a message would block them, so its connection is closed after 3 s without a byte.

That first version had two faults. A model that tested it found that a slow sender's 9 MiB delayed another peer's 40 KB for 18 s. Messages of up to 2 MiB now have their
own account, and one that takes over 100 ms moves to a third while that has room. Several slow senders can still delay other large messages.
And 3 of 9 runs still reached 599 to 646 MiB. A heap profile had 2.2 GB of buffers of broken connections, which their idle timers kept reachable. A failed read now drops its buffer.

**Result.** 428 to 454 MiB in six runs with 48 and 96 nodes. As before, only 2 to 4 of these 144 or 288 transactions commit at the first send.

**Tests.** `transport/frame_memory_test.go`.

# 81: legal transactions took a participant to 2.8 times `--memory`

Found by an independent model that tested overload. Every node coordinated transactions of 12 MiB on one shard. With `--memory 512MiB`,
its leader reached 843 to 927 MiB among 48 nodes, and 1,446 MiB among 96.

**Cause.** The transport allocated a whole message before the transaction service reserved memory for it, so each peer held one that no account knew of.

**Fix.** A transaction message of over 32 KiB reserves its length before it is read, and TCP holds the other senders back. A sender that stops within
such a message would block them, so its connection is closed after 3 s without a byte.

**Result.** 534 MiB among 48 nodes and at most 450 MiB among 96, in one run each. As before, almost none of these transactions commit at the first send:
2 of 144, and 1 of 288. Together they are more than the shard can log within their timeout.

**Tests.** `TestLargeMessagesOfManyPeersShareOneMemoryLimit`, `TestPeerThatStopsWithinAMessageReleasesItsMemory`.

# Bug 20: a go-redis pipeline is applied three times

**Found by** an independent model that tested clients.

**Symptom.** One `INCRBY` of 100 left 300.

**Cause.** go-redis resends a node's whole pipeline if its first reply is retryable.

**Fix.** The documented client has a hook that marks pipelined commands `NoRetry`.

**Attempts, cost and limits.** The server could prevent it only by refusing every command behind a failed one, which is promised not to happen.
`MaxRedirects: -1` was suggested, but a tester measured that it makes bug 213 far more frequent.

**Test.** clients `TestGoRedisResendsOnlyTransfers`.

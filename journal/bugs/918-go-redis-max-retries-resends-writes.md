# With MaxRetries, the go-redis example applied writes twice

**Found by** an independent model that tested clients.

**Symptom.** With `MaxRetries: 3` added to the example, 34 of 36,347 requests were applied twice after broken connections.

**Cause.** The client of a node repeats a command before the hook sees its error.

**Fix.** The example turns off the retries of each node.

**Cost.** `MaxRetries` has no effect.

**Test.** clients `TestGoRedisNodeDoesNotResendWithMaxRetries`.

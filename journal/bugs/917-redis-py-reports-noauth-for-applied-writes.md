# The redis-py example reported NOAUTH for applied writes

**Found by** an independent model that tested clients.

**Symptom.** When a password changed during pipelines, 4,771 of 16,000 increments were applied and had an `AuthenticationError`, which means "not applied".

**Cause.** That error is a `ConnectionError`, so redis-py makes it the result of all commands for the node.

**Fix.** The pipeline reports those commands as `UNKNOWN`. Mapping `NOAUTH` to another class, like `LOADING`, was rejected: redis-py would keep the connection and never log in again.

**Cost.** The replies before the first `NOAUTH` are lost, as after a broken connection.

**Test.** clients `TestRedisPyResendsOnlyTransfers`.

# The go-redis examples sent a redirected command to `localhost:6379`

**Found by** an independent model that tested clients. It undrained a node after the clients had started.

**Symptom.** That node's slots failed until the application restarted. With a Valkey on the application's host, 4 of 15 `SET`s returned `OK` and never reached the cluster.

**Cause.** The example of docs/clients.md and the payments service replaced each node's address with its `NodeAddress`. That is empty for a node that go-redis
learns from `MOVED`, and an empty address means its default. On loopback the next slot map creates another entry, so the tests passed.

**Fix.** Both keep the address if `NodeAddress` is empty. Applications that copied the example need the same change.

**Cost.** None.

**Tests.** clients `TestGoRedisNodeFromARedirectKeepsItsAddress`; payments `TestNodeFromARedirectKeepsItsAddress`.

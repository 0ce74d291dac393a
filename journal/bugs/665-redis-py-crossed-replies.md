# Threads that shared the redis-py example got each other's replies

**Found by** an independent model that tested clients. It restarted all nodes under 24 threads.

**Symptom.** A transfer from an empty account returned `OK`, and a `GET` returned another key's value. The cluster's data was correct.

**Cause.** When a pipeline cannot connect to its second node, redis-py 7.4 releases the first connection and reloads the slot map. If that reload raises,
it releases the connection again, although another thread has taken it meanwhile. A third thread then takes it too.
The same tester found a second path, at the client limit during a pause of writes. The loop that resends a command after `TRYAGAIN` or `MOVED` releases
the connection of its previous attempt again if it gets no new one.

**Fix.** The example's pipelines ignore a failed reload, so that redis-py forgets the connections and raises the connection's error.
That loop runs once, and the outer retry, which keeps no connection, resends the command.
A pool for each thread was rejected: it multiplies the connections, and redis-py takes a pool class only together with a URL.
No server can help an application without the example, because it sees one connection with valid requests.

**Cost.** A refused command is sent 4 times instead of 16 before the caller gets `ClusterError`.

**Test.** clients `TestRedisPyResendsOnlyTransfers`.

# Threads that shared the redis-py example got each other's replies

**Found by** an independent model that tested clients. It restarted all nodes under 24 threads.

**Symptom.** A transfer from an empty account returned `OK`, and a `GET` returned another key's value. The cluster's data was correct.

**Cause.** When a pipeline cannot connect to its second node, redis-py 7.4 releases the first connection and reloads the slot map. If that reload raises,
it releases the connection again, although another thread has taken it meanwhile. A third thread then takes it too.

**Fix.** The example's pipelines ignore a failed reload, so that redis-py forgets the connections and raises the connection's error.
No server can help an application that uses pipelines without the example, because it sees one connection with valid requests.

**Cost.** None.

**Test.** clients `TestRedisPyResendsOnlyTransfers`.

import time

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.retry import Retry


def connect(addresses):
    nodes = [ClusterNode(*address.rsplit(":", 1)) for address in addresses]
    # The default backoff sleeps for seconds between retries.
    return RedisCluster(startup_nodes=nodes, socket_timeout=2, retry=Retry(NoBackoff(), 3), decode_responses=True)


def transfer(client, transaction_id, payer, payee, amount, timeout=30):
    deadline = time.monotonic() + timeout
    while True:
        try:
            return client.execute_command(
                "TXN", transaction_id, "IFGE", payer, amount, "INCRBY", payer, -amount, "INCRBY", payee, amount
            )
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            is_final = type(error) is redis.ResponseError and not str(error).startswith("UNKNOWN")
            if is_final or time.monotonic() > deadline:
                raise
        time.sleep(0.1)

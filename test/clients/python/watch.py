"""Withdraws 30 from a key with WATCH and redis-py's default settings, in the steps that watch_test.go requests."""

import sys

import redis

key = sys.argv[1]
host, port = sys.argv[2].split(":")
client = redis.RedisCluster(host=host, port=int(port))
for line in sys.stdin:
    try:
        if int(line) == 0:
            pipeline = client.pipeline(transaction=True)
            pipeline.watch(key)
            balance = int(pipeline.get(key))
        elif int(line) == 1:
            client.get(key)
        else:
            pipeline.multi()
            pipeline.set(key, balance - 30).execute()
        print("ok", flush=True)
    except redis.RedisError as error:
        print(type(error).__name__, error, flush=True)

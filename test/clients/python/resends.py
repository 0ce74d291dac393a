"""Sends a pipeline, a write, two watched transactions and a transfer. The proxy of resend_test.go fails the first of each kind."""

import contextlib
import sys
from collections.abc import Iterator
from unittest import mock

import redis
from example import connect, transfer


def set_watched_key(client: redis.RedisCluster, key: str) -> list:
    with client.pipeline(transaction=True) as pipeline:
        pipeline.watch(key)
        pipeline.get(key)
        pipeline.multi()
        return pipeline.set(key, 1).execute()


def increment_in_watch_loop(client: redis.RedisCluster, key: str) -> None:
    with client.pipeline(transaction=True) as pipeline:
        for _ in range(5):
            with contextlib.suppress(redis.WatchError, redis.exceptions.MovedError):
                pipeline.watch(key)
                pipeline.get(key)
                pipeline.multi()
                pipeline.incr(key).execute()
                return
    raise AssertionError("five attempts of the WATCH loop have failed")


@contextlib.contextmanager
def expect_slot_reload(client: redis.RedisCluster) -> Iterator[None]:
    with mock.patch.object(client.nodes_manager, "initialize", wraps=client.nodes_manager.initialize) as reload_slots:
        yield
    reload_slots.assert_called()


def main() -> None:
    client = connect(sys.argv[1:])
    client.pipeline().set("{a}state", "pending").set("{a}state", "paid").execute(raise_on_error=False)
    with expect_slot_reload(client):
        assert client.pipeline().incr("{a}count").set("{a}fenced", 1).execute(raise_on_error=False)[0] == 1
    with expect_slot_reload(client):
        client.set("starting", 1)
    with contextlib.suppress(redis.ConnectionError):
        client.append("lost", "x")
    with contextlib.suppress(redis.ConnectionError):
        set_watched_key(client, "watched")
    assert set_watched_key(client, "other") == ["OK"]
    increment_in_watch_loop(client, "moved")
    assert client.exists("moved", "other") == 2
    transfer(client, "pay", "payer", "payee", 1)
    with expect_slot_reload(client), contextlib.suppress(redis.TimeoutError):
        client.pipeline(transaction=True).set("unanswered", 1).execute()
    client.nodes_manager.nodes_cache = {}  # The slot map is from a time at which the node led nothing.
    assert "payee" in client.scan_iter()


if __name__ == "__main__":
    main()

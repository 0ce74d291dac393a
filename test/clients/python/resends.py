"""Sends a pipeline, a write, two watched transactions and a transfer. The proxy of resend_test.go fails the first of each kind."""

import contextlib
import socket
import sys
from collections.abc import Iterator
from unittest import mock

import redis
from example import connect, transfer


def set_watched_key(client: redis.RedisCluster, key: str, is_changed: bool = False) -> list:
    with client.pipeline(transaction=True) as pipeline:
        pipeline.watch(key)
        if is_changed:
            pipeline.set(key, "acknowledged")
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


def check_failed_reload_releases_connections_once(client: redis.RedisCluster) -> None:
    node, taken_connections = client.get_node_from_key("key"), []
    pool = node.redis_connection.connection_pool

    def fail_reload() -> None:
        taken_connections.append(pool.get_connection())  # Another thread takes the connection that the pipeline has released.
        raise redis.exceptions.RedisClusterException("no node answers")

    with socket.socket() as refusing_socket, mock.patch.object(client.nodes_manager, "initialize", fail_reload):
        refusing_socket.bind(("127.0.0.1", 0))
        pipeline = client.pipeline()
        for target in node, redis.cluster.ClusterNode(*refusing_socket.getsockname()):
            pipeline.execute_command("GET", "key", target_nodes=[target])
        with contextlib.suppress(redis.ConnectionError, redis.exceptions.RedisClusterException):
            pipeline.execute()
    assert pool.get_connection() is not taken_connections[0], "two threads have one connection"


def check_failed_resend_releases_its_connection_once(client: redis.RedisCluster) -> None:
    pool, taken_connections = client.get_node_from_key("refused").redis_connection.connection_pool, []
    get_connection = pool.get_connection

    def fail_second_call(*_: object) -> redis.Connection:
        taken_connections.append(get_connection())  # The second time, another thread takes the connection of the first attempt.
        if len(taken_connections) == 2:
            raise redis.ConnectionError("max number of clients reached")
        return taken_connections[-1]

    with mock.patch.object(pool, "get_connection", fail_second_call), contextlib.suppress(redis.ConnectionError):
        client.get("refused")
    assert all(get_connection() is not taken_connections[1] for _ in range(5)), "two threads have one connection"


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
    applied_reply = client.pipeline().incr("{a}count").set("{a}revoked", 1).execute(raise_on_error=False)[0]
    assert str(applied_reply).startswith("UNKNOWN"), f"the applied INCR got {applied_reply!r}"
    with expect_slot_reload(client):
        client.set("starting", 1)
    with contextlib.suppress(redis.ConnectionError):
        client.append("lost", "x")
    with contextlib.suppress(redis.ConnectionError, redis.exceptions.TryAgainError):
        set_watched_key(client, "watched", is_changed=True)
    assert set_watched_key(client, "other") == ["OK"]
    increment_in_watch_loop(client, "moved")
    assert client.exists("moved", "other") == 2
    check_failed_reload_releases_connections_once(client)
    check_failed_resend_releases_its_connection_once(client)
    transfer(client, "pay", "payer", "payee", 1)
    with expect_slot_reload(client), contextlib.suppress(redis.TimeoutError):
        client.pipeline(transaction=True).set("unanswered", 1).execute()
    client.nodes_manager.nodes_cache = {}  # The slot map is from a time at which the node led nothing.
    assert "payee" in client.scan_iter()


if __name__ == "__main__":
    main()

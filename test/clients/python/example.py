import contextlib
import time
from collections.abc import Iterator
from types import SimpleNamespace

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, ClusterPipeline, PipelineStrategy, RedisCluster, TransactionStrategy
from redis.retry import Retry

# redis-py takes LOADING for a broken connection, and would report it for the applied commands of a pipeline too.
redis._parsers.BaseParser.EXCEPTION_CLASSES["LOADING"] = redis.exceptions.ClusterDownError


class SingleAttemptPipeline(PipelineStrategy):
    """redis-py would resend a failed command after the later ones of its pipeline."""

    def __init__(self, pipeline: ClusterPipeline) -> None:
        super().__init__(pipeline)
        # After a failed reload, redis-py would release the connections twice, and threads would get each other's replies.
        self._nodes_manager = SimpleNamespace(initialize=self.reload_slots)

    def reload_slots(self) -> None:
        with contextlib.suppress(Exception):
            self._pipe.nodes_manager.initialize()

    def send_cluster_commands(self, stack: list, raise_on_error: bool = True, allow_redirections: bool = True) -> list:
        try:
            super().send_cluster_commands(stack, raise_on_error=False, allow_redirections=False)
        finally:
            if any(isinstance(command.result, ClusterPipeline.ERRORS_ALLOW_RETRY + RedisCluster.ERRORS_ALLOW_RETRY) for command in stack):
                self.reload_slots()
        for command in stack:
            if isinstance(command.result, redis.AuthenticationError):  # One NOAUTH replaces the replies of applied commands too.
                command.result = redis.ConnectionError("UNKNOWN the login ended during the pipeline")
        if raise_on_error:
            self._raise_first_error(stack, time.monotonic())
        return [command.result for command in stack]


class SingleSocketTransaction(TransactionStrategy):
    """redis-py would send MULTI on another connection than its WATCH, where it runs unconditionally."""

    # These errors reload the slot map. redis-py would stay on a frozen node.
    CONNECTION_ERRORS = (*TransactionStrategy.CONNECTION_ERRORS, redis.TimeoutError)
    watched_socket = None

    def _get_client_and_connection_for_transaction(self) -> tuple:
        node, connection = super()._get_client_and_connection_for_transaction()
        if self._watching and self.watched_socket not in (None, connection._sock):
            self.reset()  # As after every WatchError, the pipeline can start again.
            raise redis.WatchError("The connection of WATCH was replaced")
        self.watched_socket = connection._sock
        return node, connection

    def _validate_watch(self) -> None:
        if not self._watching:
            self.watched_socket = None
        super()._validate_watch()


class Client(RedisCluster):
    # redis-py would also resend a write after a timeout or a broken connection, although it may have been applied.
    ERRORS_ALLOW_RETRY = (redis.exceptions.ClusterDownError, redis.exceptions.SlotNotCoveredError, redis.exceptions.ClusterError)
    # Its inner loop of resends can release a connection twice. MOVED and TRYAGAIN now end that loop with ClusterError.
    RedisClusterRequestTTL = 1

    def pipeline(self, transaction: bool | None = None, shard_hint: None = None) -> ClusterPipeline:
        pipeline = super().pipeline(transaction, shard_hint)
        pipeline.retry, pipeline.reinitialize_steps = Retry(NoBackoff(), 0), 1
        pipeline._execution_strategy = (SingleSocketTransaction if transaction else SingleAttemptPipeline)(pipeline)
        return pipeline

    def _execute_pipeline_by_slot(self, command: str, slots_to_args: dict) -> list:
        # This serves delete, exists and similar methods, which would not follow MOVED in a SingleAttemptPipeline.
        return [self.execute_command(command, *args) for args in slots_to_args.values()]

    def scan_iter(self, *args: object, **options: object) -> Iterator[str]:
        self.nodes_manager.initialize()  # An old slot map lacks the nodes that led nothing then.
        return super().scan_iter(*args, **options)


def connect(addresses):
    nodes = [ClusterNode(*address.rsplit(":", 1)) for address in addresses]
    # The default backoff sleeps for seconds between retries.
    return Client(startup_nodes=nodes, socket_timeout=2, retry=Retry(NoBackoff(), 3), decode_responses=True)


def transfer(client, transaction_id, payer, payee, amount, timeout=30):
    deadline = time.monotonic() + timeout
    while True:
        try:
            return client.execute_command(
                "TXN", transaction_id, "IFGE", payer, amount, "INCRBY", payer, -amount, "INCRBY", payee, amount
            )
        except Exception as error:  # Threads that share a broken connection also get ValueError and AttributeError.
            is_final = type(error) is redis.ResponseError and not str(error).startswith("UNKNOWN")
            if is_final or time.monotonic() > deadline:
                raise
        time.sleep(0.1)

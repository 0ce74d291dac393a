"""Lets the machines begin each step of their plan together. It carries only step numbers, times and success flags."""

import socket
import socketserver
import threading
import time
from collections import defaultdict

from plan import RENDEZVOUS_PORT

# A machine continues alone if the hub has not answered this many seconds after a step's deadline.
HUB_TIMEOUT = 3


class Hub(socketserver.ThreadingTCPServer):
    """Releases a step once every machine has finished it, or at its deadline.

    It does not wait for another machine that has disconnected or missed a deadline, until that machine reports again.
    """

    allow_reuse_address, daemon_threads, request_queue_size = True, True, 2048

    def __init__(self, machine_count: int, own_index: int) -> None:
        super().__init__(("", RENDEZVOUS_PORT), _Handler)
        self.origin, self.own_index = time.time(), own_index
        self.condition = threading.Condition()
        self.expected = set(range(machine_count))
        self.arrivals: dict[int, dict[int, bool]] = defaultdict(dict)
        self.releases: dict[int, str] = {}
        self.missing: dict[int, list[int]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def wait_for_release(self, index: int, step: int, deadline: float, is_successful: bool) -> str:
        with self.condition:
            self.expected.add(index)
            self.arrivals[step][index] = is_successful
            while step not in self.releases:
                missing = self.expected - self.arrivals[step].keys()
                if missing and time.time() < deadline:
                    self.condition.wait(deadline - time.time())
                    continue
                self.expected -= missing - {self.own_index}
                self.missing[step] = sorted(missing)
                self.releases[step] = f"{time.time()} {int(all(self.arrivals[step].values()))}"
                self.condition.notify_all()
            return self.releases[step]

    def wait_for_disconnects(self) -> None:
        """Lets the machines receive the last release before this process exits."""
        with self.condition:
            self.condition.wait_for(lambda: not self.expected, HUB_TIMEOUT)

    def forget_machine(self, index: int) -> None:
        with self.condition:
            self.expected.discard(index)
            self.condition.notify_all()


class _Handler(socketserver.StreamRequestHandler):
    server: Hub

    def handle(self) -> None:
        index = int(self.rfile.readline())
        try:
            self.wfile.write(f"{self.server.origin}\n".encode())
            for line in self.rfile:
                step, deadline, is_successful = line.split()
                release = self.server.wait_for_release(index, int(step), float(deadline), is_successful == b"1")
                self.wfile.write(f"{release}\n".encode())
        except OSError:
            pass
        finally:
            self.server.forget_machine(index)


class Rendezvous:
    """One machine's connection to the hub. Without one, each step lasts until its deadline."""

    def __init__(self, hub_host: str, index: int, timeout: float) -> None:
        self.origin = time.time()  # when the hub started, once connected
        self.step = 0
        self.connection: socket.socket | None = None
        while self.connection is None and time.time() < self.origin + timeout:
            try:
                connection = socket.create_connection((hub_host, RENDEZVOUS_PORT), timeout=10)
                connection.sendall(f"{index}\n".encode())
                self.reader = connection.makefile()
                self.origin, self.connection = float(self.reader.readline()), connection
            except (OSError, ValueError):
                time.sleep(0.3)

    def finish_step(self, deadline: float, is_successful: bool = True) -> tuple[float, bool]:
        """Returns the time at which the next step begins, and whether all machines that reported had succeeded."""
        self.step += 1
        if self.connection is not None:
            try:
                self.connection.settimeout(max(deadline - time.time(), 0) + HUB_TIMEOUT)
                self.connection.sendall(f"{self.step} {deadline} {int(is_successful)}\n".encode())
                release_time, are_successful = self.reader.readline().split()
                return float(release_time), are_successful == "1"
            except (OSError, ValueError):
                self.close()
        time.sleep(max(deadline - time.time(), 0))
        return deadline, is_successful

    def close(self) -> None:
        if self.connection is not None:
            self.reader.close()
            self.connection.close()
            self.connection = None

"""What each machine does in each kind of stage."""

import json
import math
import os
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from faults import inject_faults
from output import reduce_histogram
from plan import ADMIN_PORT, BUCKET, CLIENT_PORT, FLOOR_PORT, HUB_PORT, Plan, Stage
from programs import REPOSITORY, Programs, create_bucket, request_url
from results import parse_time

SHARDS_PER_SERVER, ACCOUNTS_PER_SERVER = 30, 5000
WARM_UP_SECONDS, JOURNAL_TTL_SECONDS, SLOWDOWN_DELAY_SECONDS = 5, 20, 12
PROBE_BYTES = 4_000_000
HISTORY_INTERVAL, PROFILE_SECONDS = 10, 5
NODE_FIELDS = ("id", "admin_address", "state", "leader_count", "is_slow")


def wait_until(deadline: float, condition: Callable[[], object], interval: float = 0.3) -> bool:
    while not condition():
        if time.time() + interval >= deadline:
            return False
        time.sleep(interval)
    return True


def measure_seconds(action: Callable[[], object]) -> float:
    """Returns infinity if action returns None."""
    start = time.monotonic()
    return math.inf if action() is None else time.monotonic() - start


class StageRun:
    """One machine's part of one stage. start_time and deadline are the same on all machines."""

    def __init__(self, plan: Plan, programs: Programs, stage: Stage, start_time: float, deadline: float, earlier_runs: list["StageRun"]) -> None:
        self.plan, self.programs, self.stage, self.earlier_runs = plan, programs, stage, earlier_runs
        self.start_time, self.deadline = start_time, deadline
        self.is_hub = plan.instance == 0
        self.results: dict = {"start_time": start_time, "outcome": "unfinished"}
        self.attempts: dict[str, dict] = {}
        self.slowdowns: list[subprocess.Popen[bytes]] = []
        self.load_ended = threading.Event()

    def get_results(self) -> dict:
        if not self.is_hub:
            return dict(self.results)
        return self.results | {"attempts": list(dict(self.attempts).values()), "bench": self.programs.read_json(f"{self.stage.name}.json")}

    def run_admin(self, deadline: float, *arguments: object) -> bool:
        return self.programs.run_process(f"{self.stage.name}-{arguments[0]}", deadline, "stillpoint", *arguments)

    def get_json(self, path: str, timeout: float = 3) -> dict | list | None:
        """Asks the servers in turn, until timeout."""
        deadline = time.time() + timeout
        for host in self.plan.servers[:3]:
            if time.time() < deadline and (body := request_url(f"http://{host}:{ADMIN_PORT}{path}", min(deadline - time.time(), 2))):
                return json.loads(body)
        return None

    def prepare(self, deadline: float) -> bool:
        """Restarts programs that have exited. A load needs every shard, but a restore does not."""
        self.results["restarted"] = self.programs.start_services()
        if not self.is_hub or self.stage.kind in ("limits", "floor"):
            return True
        if self.stage.kind == "compare":
            restored = self.earlier_runs[-1].results
            return restored["outcome"] == "succeeded" and wait_until(deadline, lambda: time.time() > restored["expiry_time"])
        if "init_seconds" not in self.earlier_runs[0].results:
            self.earlier_runs[0].initialize_cluster(deadline - 3)
        is_available = wait_until(deadline - 3, lambda: (self.get_json("/v1/status") or {}).get("unavailable_shard_count") == 0)
        recovery_interval = "1s" if self.stage.kind == "points" else "0"
        is_scheduled = self.run_admin(deadline, "snapshot", "schedule", "--interval", "0", "--recovery-interval", recovery_interval)
        return self.stage.kind == "restore" or is_available and is_scheduled

    def perform(self) -> bool:
        if self.plan.index in self.stage.slow:
            script, start_time = Path(__file__).with_name("steal_cpu.py"), self.start_time + SLOWDOWN_DELAY_SECONDS
            self.slowdowns = [self.programs.start_process("steal_cpu", sys.executable, script, core, start_time, self.deadline) for core in os.sched_getaffinity(0)]
        steps = {"start": self.start_cluster, "limits": self.measure_limits, "floor": self.run_floor,
                 "snapshots": self.run_load, "points": self.run_load, "restore": self.restore_snapshot, "compare": self.compare_contents}
        return steps[self.stage.kind]()

    def stop_slowdown(self) -> None:
        for process in self.slowdowns:
            process.kill()

    def collect(self, deadline: float) -> None:
        if not self.is_hub or self.stage.kind in ("limits", "floor", "compare"):
            return
        self.collect_attempts((deadline - time.time()) / 2)
        if status := self.get_json("/v1/status", deadline - time.time()):
            self.results["status"] = status | {"nodes": [[node.get(name) for name in NODE_FIELDS] for node in status["nodes"]]}
        if any(attempt["state"] == "RUNNING" and not attempt.get("is_recovery_point") for attempt in self.attempts.values()):
            self.programs.start_process("cancel", "stillpoint", "snapshot", "cancel")

    def collect_attempts(self, timeout: float) -> None:
        for attempt in self.get_json("/v1/snapshots/history", timeout) or []:
            if not any(run.attempts.get(attempt["id"], {}).get("state") == attempt["state"] for run in self.earlier_runs):
                self.attempts[attempt["id"]] = {name: value for name, value in attempt.items() if name not in ("attempts", "base_id")}

    def start_cluster(self) -> bool:
        plan = self.plan
        if plan.role == "store":
            is_running = wait_until(self.deadline, lambda: not self.programs.start_services() and request_url(plan.s3_endpoint, 2) is not None)
            return is_running and (plan.host != plan.stores[0] or wait_until(self.deadline, lambda: create_bucket(plan)))
        if not self.is_hub:
            return True
        # init tests the repository from every server.
        for endpoint in plan.s3_endpoints:
            wait_until(self.deadline, lambda: request_url(f"{endpoint}/{BUCKET}", 2, "HEAD") is not None)
        return (self.initialize_cluster(self.deadline) and self.run_admin(self.deadline, "snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
                and self.run_admin(self.deadline, "snapshot", "create"))

    def initialize_cluster(self, deadline: float) -> bool:
        start_time, server_count = time.time(), self.plan.server_count
        if wait_until(deadline, lambda: self.run_admin(deadline, "init", "--nodes", server_count, "--shards", min(server_count * SHARDS_PER_SERVER, 16384))):
            self.results["init_seconds"] = time.time() - start_time
        return "init_seconds" in self.results

    def measure_limits(self) -> bool:
        """Times round trips and small uploads on idle machines. Then all servers upload at once, and later download at once."""
        plan = self.plan
        if plan.role != "server":
            return True
        url, neighbour = f"{plan.s3_endpoint}/{BUCKET}/limits/{plan.index}", (plan.servers[(plan.index + 1) % plan.server_count], ADMIN_PORT)
        self.results["round_trip"] = statistics.median(measure_seconds(lambda: socket.create_connection(neighbour, 2).close() or True) for _ in range(9))
        time.sleep(max(self.start_time + plan.index / plan.server_count - time.time(), 0))
        self.results["small_upload"] = min(measure_seconds(lambda: request_url(url, 2, "PUT", b"small")) for _ in range(2))
        body, transfer_seconds = os.urandom(PROBE_BYTES), 1 + plan.server_count / len(plan.data_stores) * PROBE_BYTES / 100e6
        for name, start_time, request in (("upload", self.start_time + 1.3, ("PUT", body)), ("download", self.start_time + 1.3 + transfer_seconds, ("GET",))):
            time.sleep(max(start_time - time.time(), 0))
            if request_url(url, max(self.deadline - time.time(), 0.1), *request) is not None:
                self.results[name] = time.time() - start_time
        return "download" in self.results

    def run_floor(self) -> bool:
        plan, name = self.plan, self.stage.name
        if plan.role == "store":
            return True
        start_time = math.ceil(self.start_time + 1 + plan.server_count / 70)  # All pairs connect first.
        is_successful = self.programs.run_process(
            name, min(self.deadline, start_time + self.stage.duration + 6), "transferfloor", "-hosts", ",".join(f"{host}:{FLOOR_PORT}" for host in plan.servers),
            "-start", start_time, "-index", plan.index if plan.role == "server" else -1, "-generators", plan.generator_count, "-log", "floor.data",
            "-duration", f"{self.stage.duration}s", "-rate", self.stage.rate, "-lanes", self.stage.connections,
            "-hot-rate", min(5000, self.stage.rate * plan.server_count / 10))
        if floor := self.programs.read_json(f"{name}.out"):
            histograms = floor.pop("histograms", {})
            self.results["floor"] = floor | {window: reduce_histogram(histograms[window]) for window in ("quiet", "barrier") if histograms}
        return is_successful

    def run_load(self) -> bool:
        plan, stage = self.plan, self.stage
        if plan.role == "server" and stage.faults:
            self.results["faults"] = inject_faults(plan, self.programs, self.start_time + stage.faults, self.deadline)
        if plan.role != "generator":
            return True
        max_duration = max(self.deadline - self.start_time - stage.reserve, stage.duration + 5)
        backup_flags = ["--check-points", stage.count] if stage.kind == "points" else [
            "--check-points", 0, "--snapshots", stage.count, "--snapshot-interval", f"{stage.interval}s", "--max-duration", f"{max_duration:.0f}s"]
        if self.is_hub:
            threading.Thread(target=self.collect_attempts_during_load, daemon=True).start()
        # A profile is large, so each load has it on another generator.
        if stage.kind == "snapshots" and plan.instance == (1 + len(self.earlier_runs)) % plan.generator_count:
            threading.Thread(target=self.save_coordinator_profile, daemon=True).start()
        try:
            return self.programs.run_process(
                stage.name, self.deadline, "stillpoint", "bench", "--workload", "payment", "--rate", stage.rate * plan.server_count,
                "--accounts", round(plan.server_count * min(ACCOUNTS_PER_SERVER, 10 * stage.rate)), "--key-prefix", stage.name.partition("-")[0] + ":",
                "--warmup", f"{WARM_UP_SECONDS}s", "--duration", f"{stage.duration}s", "--journal-ttl", f"{JOURNAL_TTL_SECONDS}s", "--series-interval", "1s",
                "--connections", stage.connections, "--instances", plan.generator_count, "--instance", plan.instance, "--hub", f"{plan.hub}:{HUB_PORT}", "--report-file", f"{stage.name}.json", *backup_flags)
        finally:
            self.load_ended.set()

    def collect_attempts_during_load(self) -> None:
        """The history has only the latest attempts, and may be unavailable at the end."""
        while not self.load_ended.wait(HISTORY_INTERVAL):
            self.collect_attempts(3)

    def save_coordinator_profile(self) -> None:
        """Starts after the first COMPLETE snapshot, or halfway to the deadline."""
        def get_latest_id() -> str | None:
            return (self.get_json("/v1/snapshots/status") or {}).get("latest_id")

        initial_id = get_latest_id()
        wait_until((self.start_time + self.deadline) / 2, lambda: self.load_ended.is_set() or get_latest_id() not in (initial_id, None), 1)
        status = self.get_json("/v1/status") or {}
        for node in status.get("nodes", []):
            if node["id"] == status["coordinator"]:
                if profile := request_url(f"http://{node['admin_address']}/debug/pprof/profile?seconds={PROFILE_SECONDS}", PROFILE_SECONDS + 5):
                    (self.plan.output_directory / f"{self.stage.name}-coordinator.pprof").write_bytes(profile)

    def select_snapshot(self) -> tuple[str, float]:
        """Returns the last snapshot that was checked, or else the last COMPLETE one, and the Unix time at which its last key expires."""
        candidates = [("latest", False, 0.0)]
        for run in self.earlier_runs:
            bench = run.get_results()["bench"] or {}
            candidates += [(snapshot["id"], "check" in snapshot, parse_time(bench["start_time"]) + snapshot["completion_seconds"])
                           for snapshot in bench.get("snapshots") or [] if snapshot["is_complete"]]
        snapshot_id, _, completion_time = max(reversed(candidates), key=lambda candidate: candidate[1])
        return snapshot_id, completion_time + JOURNAL_TTL_SECONDS + 1

    def restore_snapshot(self) -> bool:
        if not self.is_hub:
            return True
        snapshot_id, self.results["expiry_time"] = self.select_snapshot()
        is_complete = self.run_admin(self.deadline, "restore", snapshot_id, "--replace", "--yes", "--json")
        self.results["restore"] = max(self.get_json("/v1/restore/history", 1) or [{}], key=lambda operation: operation.get("id", 0))
        return is_complete

    def compare_contents(self) -> bool:
        """Compares the cluster with the snapshot that the previous stage has restored."""
        plan, snapshot_id = self.plan, self.earlier_runs[-1].results.get("restore", {}).get("snapshot_id", "")
        if plan.role != "generator":
            return True
        is_equal = self.programs.run_process(
            self.stage.name, self.deadline, "restorecheck", "-address", plan.list_seeds(CLIENT_PORT), "-repository", REPOSITORY, "-snapshot", snapshot_id,
            "-instances", plan.generator_count, "-instance", plan.instance, "-hub", f"{plan.hub}:{HUB_PORT}")
        self.results["comparison"] = self.programs.read_json(f"{self.stage.name}.out")
        return is_equal

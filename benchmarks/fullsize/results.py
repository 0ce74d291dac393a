"""Reads the machines' output directories."""

import bisect
import gzip
import itertools
import json
import math
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from output import RESULT_FILE_NAME

Period = tuple[float, float]  # Unix times


def get_percentile(values: list[float], share: float) -> float:
    """Returns NaN if values is empty."""
    return sorted(values)[min(len(values) - 1, int(len(values) * share))] if values else math.nan


def divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else math.nan


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class MachineResults:
    def __init__(self, path: Path) -> None:
        self.directory = path.parent
        self.document = json.loads(gzip.decompress(path.read_bytes()))
        self.index, self.host, self.role = (self.document[name] for name in ("index", "host", "role"))
        self.columns: dict[str, list[int]] = self.document["samples"]
        self.times = [millis / 1000 for millis in itertools.accumulate(self.columns.get("time_ms", []))]

    def get_stage(self, name: str) -> dict:
        return self.document["results"].get(name, {})

    def sum_counters(self, periods: list[Period]) -> Counter[str]:
        """Returns each counter's growth during periods. A sample counts by its overlap with them, and a restart of the server not at all."""
        weights: Counter[int] = Counter()
        for start, end in periods:
            for row in range(max(bisect.bisect(self.times, start), 1), min(bisect.bisect(self.times, end) + 1, len(self.times))):
                weights[row] += divide(min(end, self.times[row]) - max(start, self.times[row - 1]), self.times[row] - self.times[row - 1])
        return Counter({name: sum(max(column[row], 0) * weight for row, weight in weights.items()) for name, column in self.columns.items()})

    def list_changes(self, name: str, period: Period) -> list[tuple[int, int]]:
        """Returns the row and the growth of each sample in period at which the counter grew."""
        column = self.columns.get(name, [])
        rows = range(bisect.bisect(self.times, period[0]), min(bisect.bisect(self.times, period[1]), len(column)))
        return [(row, column[row]) for row in rows if column[row] > 0]


@dataclass
class RunResults:
    machines: dict[int, MachineResults]
    stages: list[dict]
    machine_count: int
    server_count: int

    def list_machines(self, role: str) -> list[MachineResults]:
        return [machine for machine in self.machines.values() if machine.role == role]

    def get_hub_stage(self, name: str) -> dict:
        """Without the results of the hub, another machine still has the stage's times and outcome."""
        hub = self.machines.get(self.server_count)
        candidates = [machine.get_stage(name) for machine in [hub, *self.machines.values()] if machine]
        return next(filter(None, candidates), {})

    def get_period(self, name: str) -> Period:
        stage = self.get_hub_stage(name)
        return stage["start_time"], stage.get("end_time") or max(machine.times[-1] for machine in self.machines.values() if machine.times)

    def list_attempts(self, period: Period) -> list[dict]:
        """Returns the attempts that started in period. After a collapse, only a later stage may have recorded them."""
        attempts = {attempt["id"]: attempt for stage in self.stages for attempt in self.get_hub_stage(stage["name"]).get("attempts", [])}
        return [attempt for attempt in attempts.values() if period[0] <= parse_time(attempt["start_time"]) < period[1]]

    def map_node_ids(self) -> dict[int, MachineResults]:
        servers = {machine.host: machine for machine in self.list_machines("server")}
        nodes = [node for stage in self.stages for node in self.get_hub_stage(stage["name"]).get("status", {}).get("nodes", [])]
        return {node_id: servers[host] for node_id, address, *_ in nodes if (host := address.rpartition(":")[0]) in servers}


def load_run(directories: list[Path]) -> RunResults:
    loaded = [MachineResults(path) for directory in directories for path in directory.rglob(RESULT_FILE_NAME)]
    if not loaded:
        raise ValueError(f"there is no {RESULT_FILE_NAME} under {', '.join(map(str, directories))}")
    document = loaded[0].document
    machines = dict(sorted({machine.index: machine for machine in loaded}.items()))
    return RunResults(machines, document["stages"], document["machine_count"], document["server_count"])

"""The table of where the time goes in snapshots and restores."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from results import MachineResults, Period, RunResults, divide, get_percentile, parse_time
from stages import PROBE_BYTES
from tables import format_number, format_percent, print_table

HEADER = ["Phase", "Took, s", "Limit, s", "Half", "90%", "Last", "CPU, %: server / other / stolen / idle", "Sent MB/s; disk busy", "Waiting for", "The last ones"]
# A machine is slow while it loses this share of its CPU time.
SLOW_SHARE = 0.25
# An idle server receives less than this in one sample.
MAX_IDLE_KB = 100


def get_median(values: list[float]) -> float:
    return get_percentile(values, 0.5)


@dataclass
class Limits:
    """The medians over the servers, in seconds, and the repository's rates until 90% of the servers had finished, in bytes per second."""

    round_trip: float
    small_upload: float
    upload_rate: float
    download_rate: float


def compute_limits(run: RunResults) -> Limits:
    results = [server.get_stage(stage["name"]) for stage in run.stages if stage["kind"] == "limits" for server in run.list_machines("server")]
    values = {name: [result[name] for result in results if name in result] for name in ("round_trip", "small_upload", "upload", "download")}
    rates = [divide(0.9 * run.server_count * PROBE_BYTES, get_percentile(values[name], 0.9)) for name in ("upload", "download")]
    return Limits(get_median(values["round_trip"]), get_median(values["small_upload"]), *rates)


def count_ticks(counters: Counter[str]) -> float:
    return counters["busy"] + counters["idle"] + counters["stolen"]


def get_stolen_share(counters: Counter[str]) -> float:
    return divide(counters["stolen"], count_ticks(counters))


class PhaseTable:
    def __init__(self, run: RunResults) -> None:
        self.servers, self.servers_by_id, self.limits = run.list_machines("server"), run.map_node_ids(), compute_limits(run)
        self.rows: list[list] = []
        # These goroutines wait for work, whatever the phase.
        self.idle_sites = {name for server in self.servers for name, column in server.columns.items()
                           if name.startswith("wait:") and name != "wait:S3" and sum(column) > 0.5 * sum(server.columns["dumps"])}

    def sum_servers(self, periods: list[Period]) -> Counter[str]:
        total: Counter[str] = Counter()
        for server in self.servers:
            total.update(server.sum_counters(periods))
        return total

    def add_row(self, name: str, seconds: float, limit: float, finish_seconds: list[float], periods: list[Period], last_ones: str = "") -> None:
        """periods are the times until 90% of the servers had finished."""
        if not periods:
            self.rows.append([name, seconds, limit, *finish_seconds, "", "", "", last_ones])
            return
        total = self.sum_servers(periods)
        server_ticks = total["process_cpu_seconds_total"] / 10
        shares = [divide(ticks, count_ticks(total)) for ticks in (server_ticks, max(total["busy"] - server_ticks, 0), total["stolen"], total["idle"])]
        sites = [(site, count) for site, count in total.most_common() if site.startswith("wait:") and site not in self.idle_sites and count > 0.1 * total["dumps"]]
        self.rows.append([
            name, seconds, limit, *finish_seconds, " / ".join(format_percent(share).rstrip("%") for share in shares),
            f"{format_number(divide(total['sent_kb'], total['time_ms']))}; {format_percent(divide(total['disk_ms'], total['time_ms']))}",
            ", ".join(f"`{site.removeprefix('wait:')}` {format_percent(count / total['dumps'])}" for site, count in sites[:3]), last_ones])

    def describe_last_ones(self, last_ones: list[tuple[MachineResults, Period]], work_counter: str = "received_packets") -> str:
        """Compares each last server with the mean of all, during the period in which it was last."""
        if not last_ones:
            return ""
        periods: dict[MachineResults, list[Period]] = defaultdict(list)
        for server, period in last_ones:
            periods[server].append(period)
        slow_count = sum(get_stolen_share(server.sum_counters([period])) >= SLOW_SHARE for server, period in last_ones)
        descriptions = [f"{slow_count} of {len(last_ones)} had lost {SLOW_SHARE:.0%} or more of their CPU time"]
        for server in sorted(periods, key=lambda server: -len(periods[server]))[:2]:
            counters, mean_work = server.sum_counters(periods[server]), self.sum_servers(periods[server])[work_counter] / len(self.servers)
            descriptions.append(f"server {server.index} ({len(periods[server])}×): {format_percent(get_stolen_share(counters))} stolen, "
                                f"{format_percent(divide(counters['idle'], count_ticks(counters)))} idle, "
                                f"{format_number(divide(counters[work_counter], mean_work))}× the mean's {work_counter.removesuffix('_total').replace('_', ' ')}")
        return "; ".join(descriptions)

    def add_attempts(self, attempts: list[dict], request_seconds: list[float], period: Period) -> None:
        """Adds the medians over the COMPLETE attempts of a load."""
        complete, limits = [attempt for attempt in attempts if attempt["state"] == "COMPLETE"], self.limits
        uploaded_bytes = get_median([attempt["uploaded_bytes"] for attempt in complete])
        phase_limits = defaultdict(lambda: 2 * limits.round_trip, VALIDATE=limits.round_trip, COMMIT=limits.round_trip + limits.small_upload,
                                   EXPORT=limits.small_upload + uploaded_bytes / limits.upload_rate)
        timings: dict[str, list[tuple[float, dict]]] = defaultdict(list)
        for attempt in complete:
            for timing in attempt.get("phases", []):
                timings[timing["phase"]].append((parse_time(attempt["start_time"]) + timing["start_ms"] / 1000, timing))
        self.add_row("The whole load", period[1] - period[0], math.nan, [math.nan] * 3, [period])
        if periods := [get_attempt_period(attempt) for attempt in complete]:
            name = "**Request to COMPLETE**" if request_seconds else "**Start of the attempt to COMPLETE**"
            self.add_row(f"{name} ({len(complete)}), {format_number(uploaded_bytes / 1e6)} MB", get_median(request_seconds or [end - start for start, end in periods]),
                         sum(phase_limits[phase] for phase in timings), [math.nan] * 3, periods)
        if waits := [attempt["wait_ms"] / 1000 for attempt in attempts if "wait_ms" in attempt]:
            self.add_row(f"A wait before an attempt ({len(waits)})", get_median(waits), 0, [math.nan] * 3, [])
        if aborted := [attempt for attempt in attempts if attempt["state"] == "FAILED"]:
            periods = [get_attempt_period(attempt) for attempt in aborted]
            named = [(self.servers_by_id[attempt["member"]], period) for attempt, period in zip(aborted, periods) if attempt.get("member") in self.servers_by_id]
            self.add_row(f"An aborted attempt ({len(aborted)})", get_median([end - start for start, end in periods]), 0, [math.nan] * 3, periods, self.describe_last_ones(named))
        for phase, entries in timings.items():
            self.add_phase(phase, entries, phase_limits[phase])
        self.add_holds(period)

    def add_phase(self, phase: str, entries: list[tuple[float, dict]], limit: float) -> None:
        def get_seconds(name: str) -> float:
            return get_median([timing[name] / 1000 for _, timing in entries if name in timing])

        slowest = [(start, timing["slowest"][0]) for start, timing in entries if timing.get("slowest")]
        last_ones = [(self.servers_by_id[member["node"]], (start, start + max(member["duration_ms"], 1) / 1000))
                     for start, member in slowest if member["node"] in self.servers_by_id]
        finish_seconds = [get_seconds("median_ms"), get_seconds("p90_ms"), get_median([member["duration_ms"] / 1000 for _, member in slowest])]
        periods = [(start, start + timing.get("p90_ms", timing["duration_ms"]) / 1000) for start, timing in entries]
        work_counter = "export_uploaded_bytes_total" if phase == "EXPORT" else "received_packets"
        self.add_row(phase, get_seconds("duration_ms"), limit, finish_seconds, periods, self.describe_last_ones(last_ones, work_counter))
        steps = [step for _, timing in entries for step in timing.get("steps", [])]
        for name in dict.fromkeys(step["step"] for step in steps):
            self.add_row(f"{phase}: {name}", get_median([step["duration_ms"] / 1000 for step in steps if step["step"] == name]), math.nan, [math.nan] * 3, [])

    def add_holds(self, period: Period) -> None:
        """Pools the holds of all servers and attempts, so the last is the longest of the load."""
        holds = [(server.columns["snapshot_hold_seconds_sum"][row] / count / 1000, server, (server.times[row - 1], server.times[row]))
                 for server in self.servers if "snapshot_hold_seconds_sum" in server.columns
                 for row, count in server.list_changes("snapshot_hold_seconds_count", period)]
        seconds = [hold[0] for hold in holds]
        longest = [hold[1:] for hold in sorted(holds, key=lambda hold: -hold[0])[:20]]
        self.add_row(f"Writes held ({len(holds)} holds)", math.nan, 2 * self.limits.round_trip, [get_percentile(seconds, share) for share in (0.5, 0.9, 1)], [],
                     self.describe_last_ones(longest))

    def add_restore(self, operation: dict, stage_end: float) -> None:
        start, fence, switch, end = (parse_time(operation[name]) if name in operation else stage_end for name in ("start_time", "fence_time", "switch_time", "end_time"))
        limits, read_bytes = self.limits, operation.get("repository_read_bytes", 0)
        staging_limit, fence_limit = limits.round_trip + read_bytes / limits.download_rate, 8 * limits.round_trip + 2 * limits.small_upload
        self.add_row(f"**Restore** of {format_number(operation.get('staged_bytes', 0) / 1e6)} MB in all replicas, reading {format_number(read_bytes / 1e6)} MB", end - start,
                     staging_limit + fence_limit + 4 * limits.round_trip, [math.nan] * 3, [(start, end)])
        finishes = sorted(((finish - start, server) for server in self.servers if (finish := find_end_of_download(server, (start, fence)))), key=lambda finish: finish[0])
        finish_seconds = [get_percentile([seconds for seconds, _ in finishes], share) for share in (0.5, 0.9, 1)]
        last_ones = [(server, (start, start + seconds)) for seconds, server in reversed(finishes[int(0.9 * len(finishes)):])]
        self.add_row("Staging, and the cut before the fence", fence - start, staging_limit, finish_seconds, [(start, start + finish_seconds[1] if finishes else fence)],
                     self.describe_last_ones(last_ones, "received_kb"))
        self.add_row("Fence and safety snapshot; clients refused", switch - fence, fence_limit, [math.nan] * 3, [(fence, switch)])
        self.add_row("Switch and elections", end - switch, 4 * limits.round_trip, [math.nan] * 3, [(switch, end)])

    def print_rows(self) -> None:
        print_table(HEADER, self.rows)
        self.rows = []


def get_attempt_period(attempt: dict) -> Period:
    return parse_time(attempt["start_time"]), parse_time(attempt.get("completion_time", attempt["start_time"]))


def find_end_of_download(server: MachineResults, period: Period) -> float | None:
    """Returns when server had received 98% of its bytes in period, apart from its idle traffic."""
    changes = [(row, change) for row, change in server.list_changes("received_kb", period) if change > MAX_IDLE_KB]
    remaining = 0.98 * sum(change for _, change in changes)
    return next((server.times[row] for row, change in changes if (remaining := remaining - change) <= 0), None)

"""Prints the results of a run as Markdown. It needs no particular machine or stage."""

import gzip
import itertools
import math
import re
from collections import Counter

from faults import SCHEDULE
from output import BUCKET_RATIO
from phases import PhaseTable, count_ticks, get_median, get_stolen_share
from results import Period, RunResults, divide, get_percentile, parse_time
from tables import format_number, format_percent, print_table

# transferfloor records an unanswered request with this latency.
LOST_MILLIS = 59_000
LISTED_SERVER_COUNT = 5
PASSED_ON = 'raft_relief_transfers_total{direction="away"}'


def print_report(run: RunResults) -> None:
    table = PhaseTable(run)
    print_stages(run)
    limits = table.limits
    print(f"Limits: a round trip takes {format_number(limits.round_trip * 1000)} ms, and a small upload {format_number(limits.small_upload * 1000)} ms. "
          f"The repository takes {format_number(limits.upload_rate / 1e6)} MB/s and delivers {format_number(limits.download_rate / 1e6)} MB/s.\n")
    started = [stage for stage in run.stages if run.get_hub_stage(stage["name"]).get("outcome", "skipped") != "skipped"]
    loads = [stage for stage in started if stage["kind"] in ("snapshots", "points")]
    if loads:
        print("## Targets\n")
        columns = [compute_targets(run, stage) for stage in loads]
        names = dict.fromkeys(itertools.chain(*columns))
        print_table(["", *(stage["name"] for stage in loads)], [[name, *(column.get(name, math.nan) for column in columns)] for name in names])
    for stage in started:
        results = run.get_hub_stage(stage["name"])
        if stage in loads:
            print(f"## {stage['name']}\n")
            period = get_load_period(run, stage)
            table.add_attempts(run.list_attempts(period), list_request_seconds(results.get("bench") or {}), period)
            table.print_rows()
            print_details(results, run.list_attempts(period))
            print_faults(run, stage, period)
            print_machines(run, period)
        elif results.get("restore"):
            print(f"## {stage['name']}\n\nThe restore of {results['restore'].get('snapshot_id')} is {results['restore']['state']}. {results['restore'].get('reason', '')}\n")
            table.add_restore(results["restore"], run.get_period(stage["name"])[1])
            table.print_rows()
            print_details(results, run.list_attempts(run.get_period(stage["name"])))
        elif stage["kind"] == "compare":
            comparison = results.get("comparison")
            verdict = f"{comparison['key_count']:,} keys: {comparison['difference'] or 'the cluster equals the snapshot'}" if comparison else "There is no result"
            print(f"## {stage['name']}\n\n{verdict}.\n")
    print_log_counts(run)


def print_stages(run: RunResults) -> None:
    missing = sorted(set(range(run.machine_count)) - run.machines.keys())
    print(f"# {run.server_count} servers among {run.machine_count} machines\n")
    if missing:
        print(f"**There are no results from the machines {missing}.**\n")
    rows = []
    for stage in run.stages:
        name, results = stage["name"], run.get_hub_stage(stage["name"])
        notes = {"late": results.get("late_machines"), "slowed": stage["slow"],
                 "restarted a program": [index for index, machine in run.machines.items() if machine.get_stage(name).get("restarted")]}
        texts = [f"{note}: {len(indexes)} machines, such as {indexes[:8]}" for note, indexes in notes.items() if indexes]
        if stage["kind"] == "floor":
            texts.append(f"{stage['rate']:,.0f}/s per server: p50 {format_number(get_floor_millis(run, [stage], 'quiet', 0.5))} ms, p99 "
                         + " and in the barrier window ".join(format_number(get_floor_millis(run, [stage], window, 0.99)) for window in ("quiet", "barrier")))
        if "init_seconds" in results:
            texts.append(f"init took {results['init_seconds']:.0f} s")
        start, end = run.get_period(name) if results else (math.nan, math.nan)
        rows.append([name, results.get("outcome", "not started"), end - start, stage["timeout"], "; ".join(texts)])
    print_table(["Stage", "Outcome", "Took, s", "Timeout, s", "Notes"], rows)


def get_floor_millis(run: RunResults, floors: list[dict], window: str, share: float) -> float:
    histogram: Counter[int] = Counter()
    for stage, generator in itertools.product(floors, run.list_machines("generator")):
        histogram.update({int(bucket): count for bucket, count in generator.get_stage(stage["name"]).get("floor", {}).get(window, {}).items()})
    remaining = share * histogram.total()
    for bucket in sorted(histogram):
        if (remaining := remaining - histogram[bucket]) <= 0:
            return BUCKET_RATIO ** bucket if BUCKET_RATIO ** bucket < LOST_MILLIS else math.inf
    return math.nan


def get_load_period(run: RunResults, stage: dict) -> Period:
    """Returns the measured period, or the whole stage if bench has left no report."""
    if bench := run.get_hub_stage(stage["name"]).get("bench"):
        return parse_time(bench["start_time"]), parse_time(bench["start_time"]) + bench["seconds"]
    return run.get_period(stage["name"])


def list_request_seconds(bench: dict) -> list[float]:
    return [snapshot["duration_seconds"] for snapshot in bench.get("snapshots") or [] if snapshot["is_complete"]]


def get_millis(latency: dict, name: str) -> float:
    return math.nan if latency["count"] == 0 else math.inf if latency[name] is None else latency[name]


def compute_targets(run: RunResults, stage: dict) -> dict[str, float | str]:
    results, period = run.get_hub_stage(stage["name"]), get_load_period(run, stage)
    states = Counter(attempt["state"] for attempt in run.list_attempts(period))
    totals = [server.sum_counters([period]) for server in run.list_machines("server")]
    if stage["kind"] == "points":  # The history has only snapshots.
        states = Counter({state: round(sum(total[f'recovery_points_total{{state="{state}"}}'] for total in totals)) for state in ("COMPLETE", "FAILED")})
    targets: dict[str, float | str] = {
        "Transfers/s offered": stage["rate"] * run.server_count,
        "Transfers/s committed, by the servers' counters": sum(divide(total['transactions_total{outcome="committed"}'], total["time_ms"] / 1000) for total in totals if total["time_ms"]),
        "Attempts that completed": f"{states['COMPLETE']} of {states.total()}, {format_percent(divide(states['COMPLETE'], states.total()))}",
        "Leaderships that moved": round(sum(total["raft_elections_won_total"] for total in totals)),
        "Of those, passed on by slow nodes": f"{sum(total[PASSED_ON] for total in totals):,.0f}, by {sum(total[PASSED_ON] > 0 for total in totals)} servers"}
    bench = results.get("bench")
    if not bench:
        return targets | {"Checks": "**no report of bench**"}
    floors = [floor for floor in run.stages if floor["kind"] == "floor" and floor["rate"] == stage["rate"]]
    writes, window = bench["writes"], "recovery_point" if stage["kind"] == "points" else "barrier"
    quiet, barrier, floor_barrier = get_millis(writes["quiet"], "p99_ms"), get_millis(writes[window], "p99_ms"), get_floor_millis(run, floors, "barrier", 0.99)
    requests, live_ledger = list_request_seconds(bench), bench.get("live_ledger")
    targets |= {
        "Failed requests; resends": f"{bench['failed_count']:,}; {bench['retry_count']:,}",
        "Transfer p50, ms": get_millis(writes["all"], "p50_ms"), "Slowest transfer, ms": get_millis(writes["all"], "max_ms"),
        "GET p99, ms": get_millis(bench["reads"]["all"], "p99_ms"), "Generators' send lag p99, ms": get_millis(bench["send_lag"], "p99_ms"),
        "p99 of the whole load, ms": get_millis(writes["all"], "p99_ms"), "**p99 in the barrier window, ms**": barrier,
        "The floor's p99, quiet; in the barrier window": f"{format_number(get_floor_millis(run, floors, 'quiet', 0.99))}; {format_number(floor_barrier)}",
        "Barrier window relative to the floor's": divide(barrier, floor_barrier)}
    if stage["kind"] == "points":
        targets["Writes lost with the site, p50; p99, s"] = "; ".join(format_number(get_millis(bench["backup_lag"], name) / 1000) for name in ("p50_ms", "p99_ms"))
    else:
        targets |= {"p99 without snapshots, ms": quiet, "Barrier window relative to that": divide(barrier, quiet),
                    "p99 between snapshots; during exports, ms": "; ".join(format_number(get_millis(writes[name], "p99_ms")) for name in ("between", "export")),
                    "Requests that completed": f"{len(requests)} of {len(bench['snapshots'] or [])}; {stage['count']} planned",
                    "Request to COMPLETE, median; longest, s": f"{format_number(get_median(requests))}; {format_number(get_percentile(requests, 1))}"}
    return targets | {
        "Checks": f"{bench['checked_snapshot_count']} snapshots, {bench['checked_recovery_point_count']} points, {'the' if live_ledger else '**no**'} live ledger"
                  + (f", in {bench['check_seconds']:.0f} s" if bench["is_finished"] else "; **unfinished**"),
        "Violations": bench["violation_count"]}


def print_details(results: dict, attempts: list[dict]) -> None:
    bench, aborted = results.get("bench") or {}, [attempt for attempt in attempts if attempt["state"] == "FAILED"]
    causes = Counter((attempt["phase"], attempt.get("cause", ""), re.sub(r"\d[\d.]*", "N", attempt["reason"])[:160]) for attempt in aborted)
    lines = [f"{count} aborted in {phase} ({cause}): {reason}" for (phase, cause, reason), count in causes.most_common(10)]
    lines += [f"**{message}**" for message in bench.get("errors", []) + (bench.get("examples") or [])]
    if bench.get("last_error"):
        lines.append(f"The last failed request: {bench['last_error']}")
    if bench.get("series"):
        lines.append("p99 of each second, ms: " + " ".join(format_number(get_millis(point, "p99_ms")) for point in bench["series"]))
    if status := results.get("status"):
        leader_counts = [node[3] for node in status["nodes"]]
        lines.append(f"Afterwards {status['unavailable_shard_count']} shards were unavailable, node {status['coordinator']} coordinated, "
                     f"and a node led {min(leader_counts)} to {max(leader_counts)} shards.")
    print("".join(f"- {line}\n" for line in lines))


def print_faults(run: RunResults, stage: dict, period: Period) -> None:
    """A load has recovered from a fault in the first second whose p99 is at most twice the median of those before all faults."""
    series = (run.get_hub_stage(stage["name"]).get("bench") or {}).get("series", [])
    p99_by_second = {point["start_seconds"]: get_millis(point, "p99_ms") for point in series}
    rows, usual_millis = [], math.nan
    for fault in SCHEDULE:
        if periods := [faults[fault] for server in run.list_machines("server") if fault in (faults := server.get_stage(stage["name"]).get("faults", {}))]:
            start, end = min(start for start, _ in periods) - period[0], max(end for _, end in periods) - period[0]
            usual_millis = usual_millis if rows else get_median([millis for second, millis in p99_by_second.items() if second + 1 < start])
            recovery = next((second for second, millis in p99_by_second.items() if second >= end and millis <= 2 * usual_millis), math.nan)
            worst_millis = max((millis for second, millis in p99_by_second.items() if start - 1 < second < end + 5), default=math.nan)
            rows.append([fault, len(periods), start, end, worst_millis, recovery - end])
    if rows:
        print_table(["Fault", "Servers", "Start, s", "End, s", "p99 of the worst second, ms", f"Until p99 was below {format_number(2 * usual_millis)} ms, s"], rows)


def print_machines(run: RunResults, period: Period) -> None:
    """Prints the median machine of each role, and the servers with the least idle time."""
    def compute_row(counters: Counter[str]) -> list[float]:
        def get_rate(prefix: str) -> float:
            return divide(sum(value for name, value in counters.items() if name.startswith(prefix)), counters["time_ms"] / 1000)

        return [100 * get_stolen_share(counters), 100 * divide(counters["idle"], count_ticks(counters)), get_rate("process_cpu_seconds_total") / 1000,
                *map(get_rate, ("received_packets", "sent_packets", "client_commands_total", 'transactions_total{outcome="committed"}', "client_errors_total{code=\"TRYAGAIN")),
                round(counters["raft_elections_won_total"]), round(counters[PASSED_ON])]

    rows = []
    for role in ("generator", "store", "server"):
        figures = {machine.index: compute_row(counters) for machine in run.list_machines(role) if count_ticks(counters := machine.sum_counters([period]))}
        if figures:
            rows.append([f"The median {role}", *(get_median(list(column)) for column in zip(*figures.values()))])
        busiest = sorted(figures, key=lambda index: figures[index][1])[:LISTED_SERVER_COUNT if role == "server" else 1]
        rows += [[f"{role.capitalize()} {index}", *figures[index]] for index in busiest]
    print_table(["Machine", "Stolen, %", "Idle, %", "Server cores", "Packets/s in", "Packets/s out", "Commands/s", "Commits/s", "TRYAGAIN/s", "Elections won", "Leaderships passed on"], rows)


def print_log_counts(run: RunResults) -> None:
    line_counts: Counter[str] = Counter()
    indexes: dict[str, list[int]] = {}
    for machine in run.machines.values():
        path = machine.directory / "logs.txt.gz"
        text = gzip.decompress(path.read_bytes()).decode() if path.exists() else ""
        counts = re.findall(r"^(\d+) lines: (level=(?:WARN|ERROR) .*)", text, re.MULTILINE)
        for count, message in counts + [(1, line) for line in re.findall(r"^(?:panic:|fatal error:|== runner.log).*", text, re.MULTILINE)]:
            message = re.sub(r"\d[\d. ]*\b", "N", message).replace("`", "")[:140]
            line_counts[message] += int(count)
            indexes.setdefault(message, []).append(machine.index)
    print("## Warnings in the logs\n")
    print_table(["Message", "Lines", "Machines"], [[f"`{message}`", count, f"{len(set(indexes[message]))}, such as {indexes[message][0]}"] for message, count in line_counts.most_common()])
    for path in sorted(path for machine in run.machines.values() for path in machine.directory.glob("*.pprof")):
        print(f"CPU profile of the coordinator: {path}")

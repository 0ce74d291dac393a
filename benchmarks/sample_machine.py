#!/usr/bin/env python3
"""Samples one machine's CPU, network and disk counters, and its server's metrics, as JSON Lines.

Each line has the time `t` and the counters that changed since the previous line. With --stacks, lines
also have `stacks`: the number of goroutines of backup and restore at each wait site.
"""

import argparse
import http.client
import json
import re
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRICS = re.compile(
    r"^(?:stillpoint_)?(process_cpu_seconds_total|process_start_time_seconds|export_\w+|restore_(?:read|staged)_bytes_total"
    r"|snapshot_hold_seconds_(?:sum|count)|checksum_sum_seconds_sum|background_rate_limit_bytes_per_second|raft_elections_won_total"
    r"|overload_refusals_total|client_commands_total|snapshot_scrubbed_bytes_total)(?:\{.*\})? (\S+)$", re.MULTILINE)
BACKUP_FRAME = re.compile(r"internal/(backup/(export|restore|snapshot|checksum)|repository)")


def read_machine_counters(interface: str, disk: str) -> dict[str, float]:
    """Returns CPU times in ticks, traffic in kB and packets, and the disk's written kB and busy milliseconds."""
    counters = dict(zip(CPU_FIELDS, map(float, Path("/proc/stat").read_text().split()[1:])))
    for line in Path("/proc/net/dev").read_text().splitlines():
        name, _, values = line.partition(":")
        if name.strip() == interface:
            fields = [int(value) for value in values.split()]
            counters.update(rx_kb=fields[0] // 1000, rx_packets=fields[1], tx_kb=fields[8] // 1000, tx_packets=fields[9])
    fields = [int(value) for value in Path(f"/sys/block/{disk}/stat").read_text().split()]
    counters.update(disk_kb=fields[6] * 512 // 1000, disk_ms=fields[9])
    return counters


def fetch_text(url: str) -> str:
    """Returns an empty string while the server is down."""
    try:
        with urllib.request.urlopen(url, timeout=1) as response:
            return response.read().decode()
    except (OSError, http.client.HTTPException):
        return ""


def read_server_counters(admin_address: str) -> dict[str, float]:
    counters: dict[str, float] = Counter()
    for name, value in METRICS.findall(fetch_text(f"http://{admin_address}/metrics")):
        counters[name] += float(value)
    return {name: round(value, 4) for name, value in counters.items()}


def count_wait_sites(admin_address: str) -> dict[str, int]:
    """Names a site by the innermost frame, the innermost one of this project, and the innermost one of backup or restore."""
    sites: dict[str, int] = Counter()
    for block in fetch_text(f"http://{admin_address}/debug/pprof/goroutine?debug=1").split("\n\n"):
        frames = re.findall(r"^#\t0x\w+\t(\S+)\+0x", block, re.MULTILINE)
        if backup_frames := [frame for frame in frames if BACKUP_FRAME.search(frame)]:
            own_frame = next(frame for frame in frames if "stillpoint/internal" in frame)
            site = " < ".join(dict.fromkeys(frame.rpartition("/")[2] for frame in (frames[0], own_frame, backup_frames[0])))
            sites[site] += int(re.findall(r"^(\d+) @", block, re.MULTILINE)[0])
    return sites


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True)
    parser.add_argument("--disk", required=True, help="name under /sys/block")
    parser.add_argument("--admin", help="admin address of this machine's server, without TLS")
    parser.add_argument("--stacks", action="store_true")
    parser.add_argument("--interval", type=float, default=0.25, help="seconds between samples")
    parser.add_argument("--duration", type=float, default=1800, help="seconds until the sampler exits")
    arguments = parser.parse_args()
    previous: dict[str, float] = {}
    end_time = time.monotonic() + arguments.duration
    while time.monotonic() < end_time:
        counters = read_machine_counters(arguments.interface, arguments.disk)
        if arguments.admin:
            counters |= read_server_counters(arguments.admin)
        line: dict[str, object] = {"t": round(time.time(), 2)} | {name: value for name, value in counters.items() if previous.get(name) != value}
        if arguments.stacks:
            line["stacks"] = count_wait_sites(arguments.admin)
        print(json.dumps(line, separators=(",", ":")), flush=True)
        previous |= counters
        time.sleep(arguments.interval - time.time() % arguments.interval)


if __name__ == "__main__":
    main()

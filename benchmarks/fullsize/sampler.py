"""Samples one machine's CPU, network and disk counters, its server's metrics, and where backups and restores wait."""

import fcntl
import re
import socket
import struct
import time
from collections import Counter
from pathlib import Path

from plan import ADMIN_PORT, KEEPALIVE_PORT, Plan
from programs import request_url

LOCAL_ADMIN_URL = f"http://127.0.0.1:{ADMIN_PORT}"
SAMPLE_INTERVAL = 0.5
# Goroutine dumps cost CPU time, so only one in this many servers takes them.
STACK_SERVER_SPACING = 24
KEEPALIVE_INTERVAL = 15
SIOCGIFADDR = 0x8915
METRICS = re.compile(
    r"^(?:stillpoint_)?((?:process_cpu_seconds_total|process_resident_memory_bytes|transactions_total|client_commands_total|client_errors_total"
    r"|overload_refusals_total|raft_elections_won_total|raft_relief_transfers_total|raft_node_slow|raft_node_delay_seconds|stale_views_total"
    r"|raft_log_sync_seconds_sum|export_uploaded_bytes_total"
    r"|snapshot_hold_seconds_(?:sum|count)|cluster_is_coordinator|recovery_points_total)(?:\{.*\})?) (\S+)$", re.MULTILINE)
BACKUP_FRAME = re.compile(r"internal/(backup/(export|restore|snapshot|checksum)|repository)")


def find_interface(host: str) -> str:
    """Returns the name of the interface that has the address of host, or an empty string."""
    address = socket.inet_aton(socket.gethostbyname(host))
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            try:
                if fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("256s", name.encode()))[20:24] == address:
                    return name
            except OSError:  # It has no address.
                continue
    return ""


def read_machine_counters(interface: str) -> dict[str, int]:
    """Returns CPU times in ticks, traffic in kB and packets, and the disks' busy milliseconds. Stolen time includes that of steal_cpu.py."""
    with open("/proc/stat") as statistics:
        user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen = map(int, statistics.readline().split()[1:9])
    counters = {"busy": user + system + interrupts + soft_interrupts, "idle": idle + io_wait, "stolen": stolen + nice}
    for line in Path("/proc/net/dev").read_text().splitlines():
        name, _, values = line.partition(":")
        if name.strip() == interface:
            fields = [int(value) for value in values.split()]
            counters.update(received_kb=fields[0] // 1000, received_packets=fields[1], sent_kb=fields[8] // 1000, sent_packets=fields[9])
    counters["disk_ms"] = sum(int((device.parent / "stat").read_text().split()[9]) for device in Path("/sys/block").glob("*/device"))
    return counters


def read_server_counters() -> dict[str, int]:
    """Converts seconds to milliseconds, resident memory to MB and other bytes to kB."""
    counters = {}
    for name, value in METRICS.findall((request_url(f"{LOCAL_ADMIN_URL}/metrics", 1) or b"").decode()):
        scale = 1e3 if "seconds" in name and "_count" not in name else 1e-6 if "resident" in name else 1e-3 if "bytes" in name else 1
        counters[name] = round(float(value) * scale)
    return counters


def list_wait_sites() -> set[str]:
    """Names a site by the innermost frame of this project, and the innermost one of backup or restore. All calls of the repository's driver are S3."""
    sites = set()
    for block in (request_url(f"{LOCAL_ADMIN_URL}/debug/pprof/goroutine?debug=1", 1) or b"").decode().split("\n\n"):
        frames = re.findall(r"^#\t0x\w+\t(\S+)\+0x", block, re.MULTILINE)
        if backup_frames := [frame for frame in frames if BACKUP_FRAME.search(frame) and "watchDiskSpace" not in frame]:
            own_frame = next(frame for frame in frames if "stillpoint/internal" in frame)
            sites.add("S3" if "repository/driver" in own_frame else " < ".join(dict.fromkeys(frame.rpartition("/")[2] for frame in (own_frame, backup_frames[0]))))
    return sites


class Sampler:
    """Keeps a column for each counter, with its change at each sample. `wait:SITE` counts the `dumps` that had a goroutine at SITE."""

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.rows: list[dict[str, int]] = []

    def get_columns(self) -> dict[str, list[int]]:
        rows = list(self.rows)
        return {name: [row.get(name, 0) for row in rows] for name in sorted(set().union(*rows))}

    def sample_forever(self) -> None:
        interface, previous, waits = find_interface(self.plan.host), Counter(), Counter()
        while True:
            counters = {"time_ms": round(time.time() * 1000)} | read_machine_counters(interface)
            if self.plan.role == "server":
                counters |= read_server_counters()
                if self.plan.index % STACK_SERVER_SPACING == 0 and (sites := list_wait_sites()):
                    waits.update(["dumps", *(f"wait:{site}" for site in sites)])
                    counters |= waits
            self.rows.append({name: value - previous[name] for name, value in counters.items() if value != previous[name]})
            dict.update(previous, counters)
            # Each machine has its own phase, so that the samplers cause no common stall.
            time.sleep(SAMPLE_INTERVAL - (time.time() + self.plan.index * 0.037) % SAMPLE_INTERVAL)


def send_keepalives_forever(plan: Plan) -> None:
    """Sends each machine of the run a datagram every KEEPALIVE_INTERVAL, since overlay networks delay the first packet on an idle path."""
    addresses = [(socket.gethostbyname(host), KEEPALIVE_PORT) for host in plan.hosts[plan.index + 1:] + plan.hosts[:plan.index]]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind(("", KEEPALIVE_PORT))
        while True:
            for address in addresses:
                try:
                    sender.sendto(b".", address)
                except OSError:  # The machine is unreachable for now.
                    pass
                time.sleep(KEEPALIVE_INTERVAL / len(addresses))

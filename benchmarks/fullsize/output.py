"""Keeps one machine's results small, and saves them."""

import gzip
import json
import math
import re
import threading
from collections import Counter, defaultdict
from pathlib import Path

RESULT_FILE_NAME = "machine.json.gz"
# Latency histograms have buckets of this ratio.
BUCKET_RATIO = 1.01
MAX_LINE_LENGTH, FIRST_LINE_COUNT, LAST_LINE_COUNT, MAX_LOG_BYTES = 300, 20, 40, 120_000
LOG_LINE = re.compile(r'time=\S+ (level=\w+ msg=(?:"[^"]*"|\S+))')
_save_lock = threading.Lock()


def save_file(path: Path, text: str) -> None:
    """Replaces path, so that a copy of it is always whole."""
    with _save_lock:
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_bytes(gzip.compress(text.encode(), 6))
        temporary_path.replace(path)


def save_results(directory: Path, results: dict) -> None:
    save_file(directory / RESULT_FILE_NAME, json.dumps(results, separators=(",", ":")))


def reduce_histogram(buckets: dict[str, int]) -> dict[int, int]:
    """Converts the buckets of transferfloor, in tenths of a millisecond, to exponents of BUCKET_RATIO."""
    reduced: dict[int, int] = Counter()
    for tenths, count in buckets.items():
        reduced[round(math.log(max(int(tenths), 1) / 10, BUCKET_RATIO))] += count
    return reduced


def summarize_log(path: Path) -> str:
    """Counts each message, and keeps its first and last lines. Lines of another format, such as a panic's, are one message."""
    lines_by_message: dict[str, list[tuple[int, str]]] = defaultdict(list)
    counts: dict[str, int] = Counter()
    with open(path, errors="replace") as log:
        for number, line in enumerate(log):
            match = LOG_LINE.match(line)
            message = match[1] if match else "other"
            counts[message] += 1
            kept = lines_by_message[message]
            kept.append((number, line.rstrip()[:MAX_LINE_LENGTH]))
            if len(kept) > FIRST_LINE_COUNT + LAST_LINE_COUNT:
                del kept[FIRST_LINE_COUNT]
    lines = [f"{count} lines: {message}" for message, count in sorted(counts.items())]
    lines += [line for _, line in sorted(entry for kept in lines_by_message.values() for entry in kept)]
    text = "\n".join(lines)
    return text if len(text) <= MAX_LOG_BYTES else text[:MAX_LOG_BYTES // 2] + "\n...\n" + text[-MAX_LOG_BYTES // 2:]


def save_logs(state_directory: Path, output_directory: Path) -> None:
    paths = [path for path in sorted(state_directory.glob("*.log")) if path.stat().st_size > 0]
    save_file(output_directory / "logs.txt.gz", "".join(f"== {path.name}\n{summarize_log(path)}\n" for path in paths))

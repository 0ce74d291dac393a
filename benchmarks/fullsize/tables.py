"""Formats figures as Markdown."""

import math


def format_number(value: float | None) -> str:
    """Keeps three significant digits. A dash is a figure that was not measured, and `failed` a percentile that falls on a failed request."""
    if value is None or math.isinf(value):
        return "failed"
    if math.isnan(value):
        return "–"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 4):.3g}"


def format_percent(share: float) -> str:
    return "–" if math.isnan(share) else f"{share:.0%}"


def print_table(header: list[str], rows: list[list]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(cell if isinstance(cell, str) else format_number(cell) for cell in row) + " |")
    print()

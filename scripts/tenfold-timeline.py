#!/usr/bin/env python3
"""Prints, for each role and second, what the machines of one bench-tenfold.py run were doing.

A cell is the median and the maximum over the role's machines. "thread" is the share of a core that
a machine's busiest thread used, and "waited" is the share for which that thread waited for a core.
Seconds count from the blip, or from the start of the first fleet if the run had no blip.
With --threads, it prints instead where each role's time went between two of those seconds.
"""

import argparse
import itertools
import json
import re
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from machine_sampler import Sample, read_samples, withheld_share
from run_progress import describe_steal

ROLES = ("voter", "replica", "coordinator", "generators")
LEAST_SHOWN = 0.03
DEFAULT_METRICS = [
    "tidewater_connections",
    "tidewater_connections_waiting",
    "tidewater_apply_lag_seconds",
    "tidewater_expiry_lag_seconds",
    "tidewater_network_queue_seconds",
    "tidewater_renewal_delay_seconds",
]


def find(folders: list[Path], pattern: str) -> list[Path]:
    return [path for folder in folders for path in folder.rglob(pattern)]


def measure(before: Sample, after: Sample, metrics: list[str]) -> tuple[dict[str, float], str]:
    """Returns one machine's figures between two samples, and the name of its busiest thread."""
    seconds: float = after["at_s"] - before["at_s"]

    def rate(group: str, name: str) -> float:
        return float(after[group][name] - before[group].get(name, after[group][name])) / seconds

    threads = [
        ((ran - earlier[0]) / seconds, (waited - earlier[1]) / seconds, name)
        for name, (ran, waited) in after["threads"].items()
        for earlier in [before["threads"].get(name, (0, 0))]
    ]
    ran, waited, busiest = max(threads, default=(0, 0, ""))
    sent = max(rate("machine", name) for name in after["machine"] if name.endswith(".sent_bytes"))
    figures = {
        "cores": rate("machine", "busy_s"),
        "steal": rate("machine", "steal_s"),
        "thread": ran,
        "waited": waited,
        "sent_MB": sent / 1e6,
        "retransmits": rate("machine", "RetransSegs"),
        "disk_MB": rate("machine", "disk_written_bytes") / 1e6,
    }
    for name in metrics:
        if name in after["metrics"]:
            is_counter = name.partition("{")[0].endswith(("_total", "_sum", "_count"))
            value = rate("metrics", name) if is_counter else after["metrics"][name]
            figures[name.removeprefix("tidewater_").removesuffix("_seconds")] = value
    return figures, busiest.partition("/")[0]


def format_cell(values: list[float]) -> str:
    if not values:
        return "-"
    pair = statistics.median(values), max(values)
    return "/".join(f"{value:.{0 if value >= 10 or value == 0 else 2}f}" for value in pair)


def print_role(
    role: str, machines: list[list[Sample]], origin: float, args: argparse.Namespace
) -> None:
    columns: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    busiest: dict[int, Counter[str]] = defaultdict(Counter)
    for samples in machines:
        for before, after in itertools.pairwise(samples):
            if (second := int(before["at_s"]) - round(origin)) >= args.since:
                figures, thread = measure(before, after, args.metrics)
                busiest[second][thread] += 1
                for name, value in figures.items():
                    columns[name][second].append(value)
    rows = [[role, "up", *columns, "busiest"]]
    for second, names in sorted(busiest.items()):
        cells = (format_cell(column[second]) for column in columns.values())
        rows.append([f"{second} s", str(names.total()), *cells, names.most_common(1)[0][0]])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print(*(cell.rjust(width) for cell, width in zip(row, widths, strict=True)))
    print()


def print_threads(role: str, machines: list[list[Sample]], start: float, end: float) -> None:
    """Prints the cores that each kind of thread ran and waited for, beside the machine's load."""
    figures: dict[str, list[float]] = defaultdict(list)
    for samples in machines:
        span = [sample for sample in samples if start <= sample["at_s"] <= end]
        if len(span) < 2:
            continue
        before, after = span[0], span[-1]
        seconds = after["at_s"] - before["at_s"]
        totals: dict[str, float] = defaultdict(float)
        for thread, (ran, waited) in after["threads"].items():
            kind = re.sub(r"(-\d+)?/\d+$", "", thread)
            ran_before, waited_before = before["threads"].get(thread, (0, 0))
            totals[f"{kind} ran"] += (ran - ran_before) / seconds
            totals[f"{kind} waited"] += (waited - waited_before) / seconds
        machine = measure(before, after, [])[0]
        for name in "cores", "steal", "sent_MB", "retransmits", "disk_MB":
            figures[name].append(machine[name])
        for name, cores in totals.items():
            figures[name].append(cores)
    print(role)
    for name, values in figures.items():
        if max(values) >= LEAST_SHOWN:
            print(f"  {name:<28}{format_cell(values)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("folders", type=Path, nargs="+", help="copies of the machines' --out folders")
    add(
        "--since",
        type=int,
        default=-3,
        help="the first second to show, counted from the blip",
    )
    add(
        "--metrics",
        nargs="+",
        default=DEFAULT_METRICS,
        help="series to show; counters as rates",
    )
    add(
        "--threads",
        nargs=2,
        type=int,
        metavar=("FROM", "TO"),
        help="sum up these seconds",
    )
    args = parser.parse_args()
    times_files = find(args.folders, "times.json")
    if len(times_files) != 1:
        parser.error("those folders must hold the coordinator's times.json of exactly one run")
    times = json.loads(times_files[0].read_text())
    shares = defaultdict(list)
    for role in ROLES:
        machines = [read_samples(path) for path in find(args.folders, f"{role}-*.jsonl.gz")]
        origin = times.get("blip", times["first_fleet"])
        if args.threads:
            print_threads(role, machines, *(origin + second for second in args.threads))
        else:
            print_role(role, machines, origin, args)
        for samples in machines:
            if loaded := [it["machine"] for it in samples if it["at_s"] >= times["first_fleet"]]:
                shares[role].append(withheld_share(loaded[0], loaded[-1]))
    print(describe_steal(shares))


if __name__ == "__main__":
    main()

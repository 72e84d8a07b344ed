#!/usr/bin/env python3
"""Runs one workload of the drill, and prints where its time went, as Markdown tables.

It needs root and `perf`, and a machine that does nothing else. Other arguments go to the drill,
which must use the stock start.
"""

import argparse
import csv
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from drill_cluster import children

Start = dict[str, float]
Window = tuple[float, float]

STEPS = ("started", "connected", "granted", "registered", "listed", "watching", "entered")
PROFILE_HZ = 99
SAMPLE_SECONDS = 0.05
# The first pattern that matches a kernel stack names it. Loopback's receiver runs within a send.
KERNEL_WORK = {
    "Sending": r"sendmsg|sock_write_iter|net_rx_action",
    "Receiving, accepting, closing": r"recvmsg|sock_read_iter|accept|sock_close|connect",
    "Files": r"ext4|xfs|blk_|filemap",
    "Page faults": r"page_fault|madvise",
    "Other kernel work": r"",
}
WAITS = {
    "Network or timer": r"ep_poll|epoll|poll_schedule|nanosleep",
    "Another thread": r"futex",
    "Disk": r"jbd2|folio|io_sched|bio_wait|rq_qos|ext4|xfs|buffer|blk_|transaction",
    "Other": r"",
}


@dataclass
class ThreadSample:
    at: float
    ran: float
    queued: float
    blocked_in: str


class Nodes:
    """The drill's nodes, which it may kill and start again, and samples of their threads."""

    def __init__(self) -> None:
        self.pids: set[int] = set()
        self.threads: dict[tuple[str, str], list[ThreadSample]] = defaultdict(list)

    def sample(self, drill: int) -> None:
        for pid in children(drill):
            with suppress(OSError):
                if "\0serve\0" in Path(f"/proc/{pid}/cmdline").read_text():
                    self.pids.add(pid)
                    for thread in Path(f"/proc/{pid}/task").iterdir():
                        self.sample_thread(thread)

    def sample_thread(self, thread: Path) -> None:
        kind = re.sub(r"-?\d+$", "", (thread / "comm").read_text().strip())
        ran, queued, _ = (int(ns) / 1e9 for ns in (thread / "schedstat").read_text().split())
        sample = ThreadSample(time.time(), ran, queued, (thread / "wchan").read_text())
        self.threads[kind, thread.name].append(sample)


def first_match(patterns: dict[str, str], text: str) -> str:
    return next(name for name, pattern in patterns.items() if re.search(pattern, text))


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[round(share * (len(ordered) - 1))]


def table(header: Iterable[str], rows: Iterable[Iterable[str]]) -> None:
    names = list(header)
    print("\n| " + " | ".join(names) + " |\n" + "|---" * len(names) + "|")
    for row in rows:
        print("| " + " | ".join(row) + " |")


def read_starts(path: Path) -> list[Start]:
    with path.open() as file:
        rows = list(csv.DictReader(file))
    if not rows or not all(row[step] for row in rows for step in STEPS):
        sys.exit("not every instance finished every step")
    return [
        {"endpoint": int(row["endpoint"])} | {at: int(row[at]) / 1e6 for at in ("due", *STEPS)}
        for row in rows
    ]


def print_steps(starts: list[Start], window: Window) -> None:
    began, most_ready = window
    waited = sum(min(it["entered"], most_ready) - min(it["due"], most_ready) for it in starts)
    rows = []
    for before, step in zip(("due", *STEPS), STEPS, strict=False):
        ends = [quantile((it[step] - began for it in starts), share) for share in (0.5, 0.9, 1)]
        took = [quantile((it[step] - it[before] for it in starts), share) for share in (0.5, 0.99)]
        within = sum(min(it[step], most_ready) - min(it[before], most_ready) for it in starts)
        cells = [f"{end:.2f}" for end in ends] + [f"{each * 1e3:.1f}" for each in took]
        rows.append([step, *cells, f"{within / waited:.0%}"])
    header = ("Step", "Half, s", "90%, s", "Last, s", "p50, ms", "p99, ms", "Instances' time")
    table(header, rows)


def read_profile(path: Path) -> Iterator[tuple[int, int, float, str]]:
    """Gives each sample's process, core, time and kernel stack, which is empty in user code."""
    command = ["perf", "script", f"--input={path}", "--fields=pid,cpu,time,ip,sym"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    for pid, core, at, stack in re.findall(r"(\d+) +\[(\d+)\] +([\d.]+): *\n((?:\t.*\n)*)", text):
        yield int(pid), int(core), float(at), stack


def print_cores(profile: Path, nodes: Nodes, window: Window) -> None:
    samples = [it for it in read_profile(profile) if window[0] <= it[2] <= window[1]]
    cores = {core for _, core, _, _ in samples}
    busy = Counter((core, pid in nodes.pids) for pid, core, _, _ in samples if pid != 0)
    theirs = {core for core in cores if busy[core, True] > busy[core, False]}
    rows = []
    for name, group in (("Nodes'", theirs), ("Drill's", cores - theirs)):
        work = Counter(
            first_match(KERNEL_WORK, stack) if stack else "Computing"
            for pid, core, _, stack in samples
            if core in group and pid != 0
        )
        whole = max(len(group), 1) * PROFILE_HZ * (window[1] - window[0])
        shares = [work[kind] / whole for kind in ("Computing", *KERNEL_WORK)]
        rows.append([f"{name} {len(group)}", *(f"{it:.0%}" for it in (*shares, 1 - sum(shares)))])
    table(("Cores", "Computing", *KERNEL_WORK, "Idle"), rows)


def print_threads(nodes: Nodes, window: Window) -> None:
    spent: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for (kind, _), samples in nodes.threads.items():
        within = [it for it in samples if window[0] <= it.at <= window[1]]
        if len(within) < 2:
            continue
        first, last = within[0], within[-1]
        ran, queued = last.ran - first.ran, last.queued - first.queued
        spent[kind]["Running"] += ran
        spent[kind]["A core"] += queued
        waits = [first_match(WAITS, it.blocked_in) for it in within if it.blocked_in != "0"]
        for wait in waits or ["Other"]:
            spent[kind][wait] += max(last.at - first.at - ran - queued, 0) / max(len(waits), 1)
    columns = ("Running", "A core", *WAITS)
    rows = []
    for kind, times in sorted(spent.items(), key=lambda item: -item[1]["Running"]):
        cores = times["Running"] / (window[1] - window[0])
        if cores >= 0.02:
            shares = (f"{times[column] / sum(times.values()):.0%}" for column in columns)
            rows.append([kind, f"{cores:.2f}", *shares])
    waits_for = (f"Waits: {wait.lower()}" for wait in columns[1:])
    table(("Nodes' threads", "Cores", "Running", *waits_for), rows)


def print_last(starts: list[Start], window: Window) -> None:
    slow = quantile((it["entered"] - it["due"] for it in starts), 0.99)
    groups = {
        "All": starts,
        "The last tenth": [it for it in starts if it["entered"] > window[1]],
        "The slowest 1%": [it for it in starts if it["entered"] - it["due"] > slow],
    }
    endpoints = sorted({it["endpoint"] for it in starts})
    rows = []
    for name, group in groups.items():
        due = statistics.median(it["due"] - window[0] for it in group)
        at = Counter(it["endpoint"] for it in group)
        took = (
            f"{statistics.mean(it[step] - it[before] for it in group) * 1e3:.0f}"
            for before, step in zip(("due", *STEPS), STEPS, strict=False)
        )
        shares = ", ".join(f"{at[endpoint] / len(group) * 100:.0f}" for endpoint in endpoints)
        rows.append([name, f"{due:.2f}", shares, *took])
    table(("Instances", "Median due, s", "% on each node", *(f"{it}, ms" for it in STEPS)), rows)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("workload")
    args, options = parser.parse_known_args()
    nodes = Nodes()
    with tempfile.TemporaryDirectory() as folder:
        profile, csv_path = Path(folder, "profile"), Path(folder, "starts.csv")
        record = (
            f"perf record -q -a -e cpu-clock -F {PROFILE_HZ} -g --kernel-callchains -k realtime"
        )
        command = [args.binary, "drill", args.workload, *options, f"--starts={csv_path}"]
        with subprocess.Popen([*record.split(), f"--output={profile}"]) as perf:
            try:
                with subprocess.Popen(command, stdout=sys.stderr) as drill:
                    while drill.poll() is None:
                        nodes.sample(drill.pid)
                        time.sleep(SAMPLE_SECONDS)
            finally:
                perf.send_signal(signal.SIGINT)
        starts = read_starts(csv_path)
        window = (min(it["due"] for it in starts), quantile((it["entered"] for it in starts), 0.9))
        print_steps(starts, window)
        print_cores(profile, nodes, window)
        print_threads(nodes, window)
        print_last(starts, window)
    return drill.returncode


if __name__ == "__main__":
    sys.exit(main())

"""Records what a Linux machine and some of its processes do, as one line of JSON a second.

All counters are cumulative, so a late or missing sample loses no work.
"""

import contextlib
import gzip
import json
import math
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

TCP_COUNTERS = ("RetransSegs", "ListenOverflows", "TCPTimeouts", "TCPMemoryPressures")


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_machine(data: Path) -> dict[str, float]:
    """Returns the machine's CPU, network, disk and memory counters."""
    ticks = read_rows("/proc/stat")[0][1:9]
    user, nice, system, _idle, iowait, irq, softirq, steal = (
        int(count) / os.sysconf("SC_CLK_TCK") for count in ticks
    )
    memory = {row[0]: int(row[1]) for row in read_rows("/proc/meminfo") + read_rows("/proc/vmstat")}
    counters = {
        "cores": os.cpu_count() or 0,
        "busy_s": round(user + nice + system + irq + softirq, 2),
        "iowait_s": iowait,
        "steal_s": steal,
        "memory_available_bytes": memory["MemAvailable"] * 1024,
        "disk_written_bytes": memory["pgpgout"] * 1024,
        "disk_free_bytes": shutil.disk_usage(data).free,
    }
    for interface, *columns in read_rows("/proc/net/dev")[2:]:
        counters[f"{interface}.received_bytes"] = int(columns[0])
        counters[f"{interface}.sent_bytes"] = int(columns[8])
        counters[f"{interface}.sent_packets"] = int(columns[9])
    # In these two files, each row of names is followed by a row of values.
    rows = read_rows("/proc/net/snmp") + read_rows("/proc/net/netstat")
    for names, values in zip(rows[::2], rows[1::2], strict=True):
        pairs = zip(names, values, strict=True)
        counters.update((name, int(value)) for name, value in pairs if name in TCP_COUNTERS)
    return counters


def read_threads(pids: list[int]) -> dict[str, list[float]]:
    """Returns the seconds that each thread has run, and waited for a core, keyed by "name/id"."""
    times: dict[str, list[float]] = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    ran_ns, waited_ns, _ = map(int, (thread / "schedstat").read_text().split())
                    name = f"{(thread / 'comm').read_text().strip()}/{thread.name}"
                    times[name] = [round(ran_ns / 1e9, 2), round(waited_ns / 1e9, 2)]
    return times


@contextlib.contextmanager
def sampling(
    path: Path,
    origin: int,
    pids: list[int],
    data: Path,
    read_metrics: Callable[[], dict[str, float]] = dict,
) -> Iterator[None]:
    """Writes gzipped samples to `path` during the block, timed from the Unix time `origin`."""
    stop = threading.Event()

    def record() -> None:
        with gzip.open(path, "wt") as file:
            while not stop.wait(math.floor(time.time() + 1) - time.time()):
                sample = {
                    "at_s": round(time.time() - origin, 3),
                    "machine": read_machine(data),
                    "threads": read_threads(pids),
                    "metrics": read_metrics(),
                }
                print(json.dumps(sample), file=file, flush=True)

    recorder = threading.Thread(target=record)
    recorder.start()
    try:
        yield
    finally:
        stop.set()
        recorder.join()

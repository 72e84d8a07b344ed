"""Records what a Linux machine and some of its processes do, as one line of JSON a second.

All counters are cumulative, so a late or missing sample loses no work. To keep the files small, a
line has only the values that have changed; `read_samples` fills in the rest.
"""

import contextlib
import gzip
import json
import math
import os
import shutil
import threading
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

Sample = dict[str, Any]

GROUPS = ("machine", "threads", "metrics")
TCP_COUNTERS = ("RetransSegs", "ListenOverflows", "TCPTimeouts", "TCPMemoryPressures")


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_cpu(cores: Collection[int] = ()) -> dict[str, float]:
    """Returns the seconds for which those cores, or all, were busy, awaited a disk or were stolen."""
    names = {f"cpu{core}" for core in cores} or {"cpu"}
    rows = [row[1:9] for row in read_rows("/proc/stat") if row[0] in names]
    user, nice, system, _idle, iowait, irq, softirq, steal = (
        sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") for ticks in zip(*rows, strict=True)
    )
    busy = round(user + nice + system + irq + softirq, 2)
    return {"busy_s": busy, "iowait_s": iowait, "steal_s": steal}


def withheld_share(before: dict[str, float], after: dict[str, float]) -> float:
    """Returns steal as a share of steal and busy time, between two readings."""
    steal, busy = (after[name] - before[name] for name in ("steal_s", "busy_s"))
    return steal / (steal + busy) if steal else 0.0


def read_machine(data: Path) -> dict[str, float]:
    """Returns the machine's CPU, network, disk and memory counters."""
    memory = {row[0]: int(row[1]) for row in read_rows("/proc/meminfo") + read_rows("/proc/vmstat")}
    counters = {
        "cores": os.cpu_count() or 0,
        **read_cpu(),
        "memory_available_bytes": memory["MemAvailable"] * 1024,
        "disk_written_bytes": memory["pgpgout"] * 1024,
        "disk_free_bytes": shutil.disk_usage(data).free,
    }
    for interface, *columns in read_rows("/proc/net/dev")[2:]:
        counters[f"{interface}.received_bytes"] = int(columns[0])
        counters[f"{interface}.sent_bytes"] = int(columns[8])
        counters[f"{interface}.sent_packets"] = int(columns[9])
    return counters | read_tcp(TCP_COUNTERS)


def read_tcp(wanted: Collection[str], process: int | str = "self") -> dict[str, int]:
    """Returns those of the kernel's TCP counters, in the network namespace of a process."""
    counters: dict[str, int] = {}
    # In these two files, each row of names is followed by a row of values.
    rows = read_rows(f"/proc/{process}/net/snmp") + read_rows(f"/proc/{process}/net/netstat")
    for names, values in zip(rows[::2], rows[1::2], strict=True):
        pairs = zip(names, values, strict=True)
        counters.update((name, int(value)) for name, value in pairs if name in wanted)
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
    pids: list[int],
    data: Path,
    read_metrics: Callable[[], dict[str, float]] = dict,
) -> Iterator[None]:
    """Writes gzipped samples to `path` during the block, each with its Unix time."""
    stop = threading.Event()

    def record() -> None:
        written: Sample = {group: {} for group in GROUPS}
        with gzip.open(path, "wt") as file:
            while not stop.wait(math.floor(time.time() + 1) - time.time()):
                sample: Sample = {
                    "at_s": round(time.time(), 3),
                    "machine": read_machine(data),
                    "threads": read_threads(pids),
                    "metrics": read_metrics(),
                }
                for group, known in written.items():
                    values = sample[group].items()
                    sample[group] = {name: it for name, it in values if known.get(name) != it}
                    known.update(values)
                print(json.dumps(sample), file=file, flush=True)

    recorder = threading.Thread(target=record)
    recorder.start()
    try:
        yield
    finally:
        stop.set()
        recorder.join()


def read_samples(path: Path) -> list[Sample]:
    samples: list[Sample] = []
    # The file of a run that was interrupted has no gzip trailer.
    with gzip.open(path, "rt") as file, contextlib.suppress(EOFError):
        for sample in map(json.loads, file):
            if samples:
                sample.update({group: samples[-1][group] | sample[group] for group in GROUPS})
            samples.append(sample)
    return samples

"""Starts, kills and measures the programs of one run, in the current folder."""

import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

Usage = dict[str, tuple[float, int, int]]
running: dict[str, subprocess.Popen[bytes]] = {}


def start(name: str, *command: str, env: dict[str, str] | None = None) -> None:
    with open(f"{name}.log", "a") as log:
        running[name] = subprocess.Popen(command, stdout=log, stderr=log, env=env)


def kill(*names: str) -> None:
    for name in names:
        running[name].kill()
    for name in names:
        running.pop(name).wait()


def wait(
    condition: Callable[[], object], limit: float, since: float = 0, pause: float = 0.05
) -> float | None:
    """Returns the seconds until the condition held, or None if it did not in time."""
    since = since or time.time()
    while time.time() - since < limit:
        if condition():
            return max(round(time.time() - since, 2), 0.01)
        time.sleep(pause)
    return None


def usage() -> Usage:
    """Each program's CPU seconds, resident MiB and written MiB."""
    found = {}
    for name, process in running.items():
        stat = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        io = Path(f"/proc/{process.pid}/io").read_text()
        written = int(re.findall(r"\nwrite_bytes: (\d+)", io)[0])
        found[name] = ((int(stat[11]) + int(stat[12])) / 100, int(stat[21]) >> 8, written >> 20)
    return found


def used_since(before: Usage, seconds: float) -> dict[str, dict[str, float]]:
    return {
        name: {
            "cores": round((cpu - before[name][0]) / seconds, 2),
            "rss_mib": resident,
            "written_mib": written - before[name][2],
        }
        for name, (cpu, resident, written) in usage().items()
    }

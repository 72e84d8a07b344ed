"""Each machine's share of a core, and its disk, through version 1 of Linux's control groups."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

CONTROLLERS = ("cpu", "blkio")
# A process that has used its share waits for the next period, as if its host had withheld the core.
PERIOD_US = 10_000
DISK_IMAGE_BYTES = 8 << 30


def own_group(controller: str) -> Path:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controller in controllers.split(","):
            return Path(f"/sys/fs/cgroup/{controller}{path}")
    raise OSError(f"there is no {controller} controller of control groups version 1")


class Group:
    """A control group below `parent`, or this process's own. It is made when it is first named."""

    def __init__(self, name: str, parent: "Group | None" = None) -> None:
        self.name = name
        self.folders: dict[str, Path] = {
            it: (parent.folders[it] if parent else own_group(it)) / name for it in CONTROLLERS
        }
        for folder in self.folders.values():
            folder.mkdir(exist_ok=True)

    def child(self, name: str, weight: int) -> "Group":
        child = Group(name, self)
        child.set_weight(weight)
        return child

    def set_weight(self, weight: int) -> None:
        """Sets its claim on a contested core, where an ordinary process has 1."""
        self._write("cpu.shares", 1024 * weight)

    def limit_cores(self, cores: float, turn_ms: int = 0) -> None:
        period_us = 1000 * turn_ms or PERIOD_US
        self._write("cpu.cfs_period_us", max(period_us, round(1000 / cores) if cores else 0))
        self._write("cpu.cfs_quota_us", max(1000, round(cores * period_us)) if cores else -1)

    def limit_disk(self, folder: Path, mib_per_s: int, operations_per_s: int) -> None:
        device = folder.stat().st_dev
        number = f"{os.major(device)}:{os.minor(device)}"
        for way in ("read", "write"):
            self._write(f"blkio.throttle.{way}_bps_device", f"{number} {mib_per_s << 20}")
            self._write(f"blkio.throttle.{way}_iops_device", f"{number} {operations_per_s}")

    def enter(self) -> list[str]:
        """Returns the words that run a command in the group."""
        joins = 'echo $$ >"$0" && echo $$ >"$1" && shift && exec "$@"'
        return ["sh", "-c", joins, *(str(it / "cgroup.procs") for it in self.folders.values())]

    def take_this_process(self) -> None:
        for folder in self.folders.values():
            (folder / "cgroup.procs").write_text(str(os.getpid()))

    def processes(self) -> list[int]:
        return list(map(int, (self.folders["cpu"] / "cgroup.procs").read_text().split()))

    def remove(self) -> None:
        """Removes it and the groups below it, once their killed processes have gone."""
        deadline = time.monotonic() + 10
        for top in self.folders.values():
            for folder, _, _ in os.walk(top, topdown=False):
                while Path(folder, "cgroup.procs").read_text() and time.monotonic() < deadline:
                    time.sleep(0.05)
                os.rmdir(folder)

    def _write(self, file: str, value: object) -> None:
        (self.folders[file.partition(".")[0]] / file).write_text(str(value))


@contextlib.contextmanager
def mounted(folder: Path, *source: str) -> Iterator[None]:
    folder.mkdir(exist_ok=True)
    subprocess.run(["mount", *source, folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def own_disk(folder: Path) -> contextlib.AbstractContextManager[None]:
    """Mounts a new file system. On a shared one, a capped sync would hold up every other."""
    image = folder.with_suffix(".img")
    image.touch()
    os.truncate(image, DISK_IMAGE_BYTES)
    subprocess.run(["mkfs.ext4", "-q", "-N", "10000", image], check=True)
    return mounted(folder, "-o", "loop,noinit_itable", str(image))

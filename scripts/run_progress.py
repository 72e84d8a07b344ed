"""How the machines of one run learn when its blip is, and tell the coordinator of their steal.

Each machine keeps one connection to the coordinator. It sends a line of JSON every few seconds, and
is sent the Unix time of the blip. The connection closes when the run is over.
"""

import contextlib
import json
import select
import socket
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator

from machine_sampler import read_cpu, withheld_share

PORT = 7401
REPORT_INTERVAL_S = 5


class Announcer:
    """The coordinator's side."""

    def __init__(self) -> None:
        self._blip_at: float | None = None
        self._is_over = threading.Event()
        # Each connected machine's role and latest share of CPU withheld, by its descriptor.
        self._reports: dict[int, tuple[str, float]] = {}

    def announce_blip(self, unix_time: float) -> None:
        self._blip_at = unix_time

    def describe_steal(self) -> str:
        shares = defaultdict(list)
        for role, share in list(self._reports.values()):
            shares[role].append(share)
        return describe_steal(shares)

    @contextlib.contextmanager
    def listening(self, host: str, machines: int) -> Iterator[None]:
        def accept() -> None:
            with contextlib.suppress(OSError):
                while True:
                    threading.Thread(target=self._serve, args=[server.accept()[0]]).start()

        with socket.create_server((host, PORT), backlog=machines) as server:
            threading.Thread(target=accept, daemon=True).start()
            try:
                yield
            finally:
                self._is_over.set()

    def _serve(self, connection: socket.socket) -> None:
        key, is_told = connection.fileno(), False
        with connection, connection.makefile("rb", buffering=0) as reports:
            with contextlib.suppress(OSError, ValueError):
                while not self._is_over.is_set():
                    if self._blip_at is not None and not is_told:
                        connection.sendall(f"{self._blip_at}\n".encode())
                        is_told = True
                    if select.select([connection], [], [], 0.5)[0]:
                        role, share = json.loads(reports.readline())
                        self._reports[key] = role, share
            self._reports.pop(key, None)


def describe_steal(shares: dict[str, list[float]]) -> str:
    """Sums up the shares of CPU that were withheld from each role's machines."""
    cells = (
        f"{role} {statistics.median(values):.0%}/{max(values):.0%} of {len(values)}"
        for role, values in sorted(shares.items())
    )
    return f"CPU withheld, median/worst: {', '.join(cells) or 'no reports yet'}"


def follow(host: str, role: str, on_blip: Callable[[float], None]) -> threading.Event:
    """Follows the coordinator at `host`. Returns an event that is set when the run is over."""
    is_over = threading.Event()

    def connect() -> socket.socket:
        while True:
            with contextlib.suppress(OSError):
                return socket.create_connection((host, PORT), timeout=2)
            time.sleep(0.5)

    def talk() -> None:
        with connect() as connection, contextlib.suppress(OSError):
            connection.settimeout(None)
            before = read_cpu()
            while True:
                if not select.select([connection], [], [], REPORT_INTERVAL_S)[0]:
                    after = read_cpu()
                    report = json.dumps([role, withheld_share(before, after)])
                    connection.sendall(f"{report}\n".encode())
                    before = after
                elif line := connection.makefile("rb", buffering=0).readline():
                    on_blip(float(line))
                else:
                    break
        is_over.set()

    threading.Thread(target=talk, daemon=True).start()
    return is_over

"""Starts a drill, and finds the nodes that it started, so that another client can run beside it."""

import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


def children(pid: int) -> list[int]:
    found: list[int] = []
    # A thread may end while it is being read.
    with suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            found.extend(map(int, path.read_text().split()))
    return found


def client_urls_of_children(pid: int) -> set[str]:
    urls: set[str] = set()
    for child in children(pid):
        with suppress(FileNotFoundError, ProcessLookupError):
            command = Path(f"/proc/{child}/cmdline").read_text()
            urls.update(re.findall(r"--listen-client-urls[=\0]([^\0]+)", command))
    return urls


@contextmanager
def running_drill(binary: str, words: list[str]) -> Iterator[tuple[subprocess.Popen[str], str]]:
    """Gives the drill, whose progress and report are on its `stdout`, and its five endpoints."""
    command = [binary, "drill", "--nodes=5", *words]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as drill:
        try:
            while len(urls := client_urls_of_children(drill.pid)) < 5:
                assert drill.poll() is None, drill.communicate()[0]
                time.sleep(0.1)
            yield drill, ",".join(sorted(urls))
        finally:
            drill.terminate()

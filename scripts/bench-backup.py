#!/usr/bin/env python3
"""Runs a drill with a continuous backup to a folder, and prints put p99 and the backup's age.

The uploader starts with the first fleet, so `--warm-up` must outlast a full backup. Other arguments
go to the drill.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

from drill_cluster import running_drill

FIGURES = ("put p99", "ready p99", "steal")
SAVED = re.compile(rb"^tidewater_backup_timestamp_seconds (\S+)", re.MULTILINE)
SAMPLE_SECONDS = 0.7


class Ages(threading.Thread):
    """Samples the backup's age in seconds, as an alert would see it, while `workload` is set."""

    def __init__(self, endpoints: str) -> None:
        super().__init__(daemon=True)
        self.urls = [f"{url}/metrics" for url in endpoints.split(",")]
        self.workload: str | None = None
        self.samples: dict[str, list[float]] = defaultdict(list)

    def run(self) -> None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        saved = 0.0
        while True:
            for url in self.urls:
                with suppress(OSError), opener.open(url, timeout=2) as reply:
                    saved = max([saved, *map(float, SAVED.findall(reply.read()))])
            if workload := self.workload:
                self.samples[workload].append(time.time() - saved if saved else float("inf"))
            time.sleep(SAMPLE_SECONDS)


def run_drill(binary: str, words: list[str], uploader: list[str] | None, report: Path) -> None:
    with ExitStack() as stack:
        drill, endpoints = stack.enter_context(running_drill(binary, [*words, f"--json={report}"]))
        ages = Ages(endpoints)
        ages.start()
        assert drill.stdout
        for line in drill.stdout:
            print(line, end="", flush=True)
            if uploader and "] starting " in line:
                process = subprocess.Popen([*uploader, f"--endpoints={endpoints}"])
                stack.callback(stack.enter_context(process).kill)
                uploader = None
            elif begun := re.search(r"\] (\S+) begins", line):
                ages.workload = begun[1]
            elif "] checking" in line:
                ages.workload = None
    for run in json.loads(report.read_text()):
        workload = run["fleet"]["workload"]
        figures = {it["name"]: it["value"] for it in run["figures"] if it["name"] in FIGURES}
        samples = ages.samples[workload]
        figures |= {"age p50": statistics.median(samples), "age max": max(samples)}
        shown = ", ".join(f"{name} {it:.1f}" for name, it in figures.items() if it is not None)
        print(f"{workload} {'passed' if run['passed'] else 'FAILED'}: {shown}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary")
    parser.add_argument("--identity", type=Path, required=True, help="a file from age-keygen")
    parser.add_argument("--no-backup", action="store_true", help="run without, for comparison")
    parser.add_argument("--restore", action="store_true", help="then time a restore")
    args, words = parser.parse_known_args()
    [recipient] = re.findall(r"age1\w+", args.identity.read_text())
    with tempfile.TemporaryDirectory() as name:
        archive, report = Path(name, "archive"), Path(name, "report.json")
        (archive / "log").mkdir(parents=True)
        backup = [args.binary, "backup", f"--to={archive}", "--follow", f"--encrypt-to={recipient}"]
        run_drill(args.binary, words, None if args.no_backup else backup, report)
        if args.restore:
            subprocess.run(["du", "-sh", *archive.glob("full/*"), archive / "log"], check=True)
            began = time.monotonic()
            flags = [f"--identity={args.identity}", f"--data-dir={name}/restored", "--rehearsal"]
            subprocess.run([args.binary, "restore", archive, *flags], check=True)
            print(f"restored in {time.monotonic() - began:.1f} s")


if __name__ == "__main__":
    main()

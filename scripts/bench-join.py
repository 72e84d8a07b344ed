#!/usr/bin/env python3
"""Times the Go, Java and Python clients' `join` in a blip, and compares their medians.

Each run starts five nodes and a fleet, kills the fleet, and times the one that replaces it while
the first one's sessions expire. Run tests/compat/install-believers first.

A client's joiner prints "started", and then makes a new client and joins for each line that it
reads. The line's fields, between tabs, are the keys, their value, the names to follow and the
election. It prints the nanoseconds from making each client until its `join` returned.
"""

import argparse
import itertools
import os
import random
import statistics
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TOOLS = Path(os.environ.get("COMPAT_TOOLS", ROOT / "target/compat")) / "believers"
JOINERS = {
    "Go": [f"{TOOLS}/go", "joiner"],
    "Java": ["java", "--class-path", f"{TOOLS}/java/classes:{TOOLS}/java/lib/*", "Joiner"],
    "Python": [f"{TOOLS}/python/bin/python", "-B", f"{ROOT}/tests/compat/python/joiner.py"],
}

# These match tests/go/cmd/gofleet.
INSTANCES_PER_SERVICE, CONFIG_KEYS, SERVICES_WATCHED, CONFIGS_WATCHED = 50, 10_000, 8, 11
SKEW, VALUE = 0.99, "l" * 200
OUTAGE_SECONDS, PATIENCE_SECONDS = 0.5, 60


def zipf_draw(draw: random.Random, names: list[str], count: int) -> list[str]:
    return draw.choices(names, [(rank + 1) ** -SKEW for rank in range(len(names))], k=count)


def plans(fleet: str, instances: int) -> list[str]:
    """Returns a joiner's line for each instance. Every client gets the same."""
    services = [f"/services/{n}/" for n in range(max(1, instances // INSTANCES_PER_SERVICE))]
    configs = [f"/config/{n}" for n in range(CONFIG_KEYS)]
    draw, lines = random.Random(1), []
    for number in range(instances):
        name, service = f"{fleet}-{number}", number % len(services)
        keys = f"{services[service]}{name} /hosts/{number}/{name} /status/{name}"
        follow = {"/global", *zipf_draw(draw, services, SERVICES_WATCHED)}
        follow.update(zipf_draw(draw, configs, CONFIGS_WATCHED))
        lines.append(f"{keys}\t{VALUE}\t{' '.join(sorted(follow))}\t/election/{service}")
    return lines


@contextmanager
def cluster(binary: str) -> Iterator[str]:
    """Gives the endpoints of five new nodes."""
    with subprocess.Popen([binary, "dev", "--port=0"], stdout=subprocess.PIPE, text=True) as dev:
        try:
            assert dev.stdout
            prefix = "export TIDEWATER_ENDPOINTS="
            if not (line := next((line for line in dev.stdout if line.startswith(prefix)), "")):
                raise SystemExit("the cluster did not start")
            yield line.removeprefix(prefix).strip()
        finally:
            dev.terminate()
            dev.communicate()


def play(command: list[str], lines: list[str], ramp: float) -> list[float]:
    """Starts a fleet in a new process, kills it once it is ready, and returns each join's ms."""
    with (
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as fleet,
        ThreadPoolExecutor(1) as reader,
    ):
        try:
            output = fleet.stdout
            if not output or output.readline() != "started\n":
                raise SystemExit(f"{command} did not start")
            times = reader.submit(
                lambda: [int(ns) / 1e6 for ns in itertools.islice(output, len(lines))]
            )
            began = time.monotonic()
            for number, line in enumerate(lines):
                time.sleep(max(0, began + ramp * number / len(lines) - time.monotonic()))
                print(line, file=fleet.stdin, flush=True)
            if len(times.result(PATIENCE_SECONDS)) < len(lines):
                raise SystemExit(f"{command} ended before every instance had joined")
            return times.result()
        finally:
            fleet.kill()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("binary", help="the path of tidewater")
    parser.add_argument("--instances", type=int, default=100)
    parser.add_argument("--ramp", type=float, default=10, help="seconds over which a fleet starts")
    parser.add_argument("--alone", type=int, default=5, help="further instances, a process each")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    if min(args.instances, args.alone, args.runs) < 1:
        parser.error("--instances, --alone and --runs must be at least 1")
    if not TOOLS.is_dir():
        parser.error("run tests/compat/install-believers first")
    old, new, alone = (plans(fleet, args.instances) for fleet in ("old", "new", "alone"))
    print("| Run | Client | Fleet in one process, p50 | To Go's | New process, p50 | To Go's |")
    print("|---|---|---|---|---|---|")
    medians: dict[str, list[float]] = {}
    for run, (client, joiner) in itertools.product(range(args.runs), JOINERS.items()):
        with cluster(args.binary) as endpoints:
            command = [*joiner, endpoints]
            play(command, old, args.ramp)
            time.sleep(OUTAGE_SECONDS)
            together = play(command, new, args.ramp)
            apart = [play(command, [line], 0)[0] for line in alone[: args.alone]]
        medians[client] = [statistics.median(together), statistics.median(apart)]
        cells = (f"{ms:.1f} ms | {ms / go:.1f}" for ms, go in zip(medians[client], medians["Go"]))
        print(f"| {run + 1} | {client} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()

"""Runs the steps of .ci/run as a dependency graph, each pinned to cores of its own.

Standard input lists the steps, one a line: a name, a number of cores, and the steps that must pass
first. The arguments name the steps to run, by default all; `a` also selects `a:1/2` and `a:2/2`.
The cores come from this process's CPU affinity. A step that asks for more than that gets them all.
A step that fails or was named prints its log, and any other only its tests' closing lines.
"""

import os
import re
import subprocess
import sys
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

LOGS = Path("target/ci-logs")
# How cargo test, go test and h2spec sum up. Runs of no tests are left out.
CLOSING_LINE = re.compile(r"test result: (?!ok\. 0 passed)|ok\s|\d+ tests, ")


@dataclass
class Step:
    name: str
    cores: int
    needs: list[str]
    in_background: bool

    def is_among(self, names: list[str]) -> bool:
        return self.name in names or self.name.partition(":")[0] in names


@dataclass
class Outcome:
    passed: bool
    summary: str
    details: str


def read_steps() -> list[Step]:
    rows = (line.partition("#")[0].split() for line in sys.stdin)
    is_machine_small = len(os.sched_getaffinity(0)) < 4
    return [
        Step(name, int(cores.rstrip("*")), needs, is_machine_small and cores.endswith("*"))
        for name, cores, *needs in filter(None, rows)
    ]


def select(steps: list[Step], names: list[str]) -> set[str]:
    """Returns the named steps and all that they need."""
    selected: set[str] = set()
    for name in names:
        matches = [step for step in steps if step.is_among([name])]
        if not matches:
            sys.exit(f"There is no step {name}. The steps are: {' '.join(s.name for s in steps)}")
        for step in matches:
            selected |= {step.name} | select(steps, step.needs)
    return selected


def pressure(cores: list[int]) -> dict[str, float]:
    """Returns the kernel's running totals of busy and stalled time, in seconds."""
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    totals = {}
    for state, columns in {"busy": [1, 2, 3, 6, 7], "in iowait": [5], "stolen": [8]}.items():
        ticks = sum(int(rows[f"cpu{core}"][column]) for core in cores for column in columns)
        totals[f"its cores were {state}"] = ticks / os.sysconf("SC_CLK_TCK") / len(cores)
    for file in sorted(Path("/proc/pressure").glob("*")):
        microseconds = int(file.read_text().split("total=")[1].split()[0])
        totals[f"some task on the machine waited for {file.name}"] = microseconds / 1e6
    return totals


def run(step: Step, cores: list[int]) -> Outcome:
    lane = ",".join(map(str, cores))
    log = LOGS / f"{step.name.replace('/', '-of-')}.log"
    started, before = time.monotonic(), pressure(cores)
    with log.open("w") as output:
        command = ["taskset", "-c", lane, "bash", ".ci/run", "--only", *step.name.split(":")]
        if step.in_background:
            command = ["chrt", "--idle", "0", *command]
        status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    seconds, after = time.monotonic() - started, pressure(cores)

    lines = log.read_text(errors="replace").splitlines()
    if status != 0:
        lines = [line for line in lines if not line.endswith(" ... ok")]
        for what in before:
            lines.append(f"For {(after[what] - before[what]) / seconds:.0%} of the step, {what}.")
    elif not step.is_among(sys.argv[1:]):
        lines = [line for line in lines if CLOSING_LINE.match(line)]
    summary = f"{step.name}: exit {status} after {seconds:.0f} s on {len(cores)} cores"
    return Outcome(status == 0, summary, "".join(f"{line}\n" for line in lines))


def run_all(waiting: list[Step]) -> dict[str, Outcome]:
    """Runs every step whose needs pass. Of those that are ready, the first listed starts first."""
    allowed = free = sorted(os.sched_getaffinity(0))
    running: dict[Future[Outcome], tuple[Step, list[int]]] = {}
    outcomes: dict[str, Outcome] = {}
    with ThreadPoolExecutor(len(waiting)) as pool:
        while True:
            passed = {name for name, outcome in outcomes.items() if outcome.passed}
            ready = [step for step in waiting if passed.issuperset(step.needs)]
            for step in sorted(ready, key=lambda step: not step.in_background):
                if step.in_background:
                    cores = allowed
                elif len(free) < min(step.cores, len(allowed)):
                    break  # Smaller steps may not overtake this one, or it could wait to the end.
                else:
                    cores, free = free[: step.cores], free[step.cores :]
                waiting = [other for other in waiting if other is not step]
                running[pool.submit(run, step, cores)] = step, cores
                print(f"=== {step.name}: started on cores {cores}", flush=True)
            if not running:
                return outcomes
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                step, cores = running.pop(future)
                if not step.in_background:
                    free = sorted(free + cores)
                outcome = outcomes[step.name] = future.result()
                print(f"=== {outcome.summary}\n{outcome.details}", end="", flush=True)


def main() -> None:
    steps = read_steps()
    selected = select(steps, sys.argv[1:] or [step.name for step in steps])
    steps = [step for step in steps if step.name in selected]
    LOGS.mkdir(parents=True, exist_ok=True)
    started = time.monotonic()
    outcomes = run_all(steps)

    print(f"\nThe run took {time.monotonic() - started:.0f} s. Each step's log is in {LOGS}.")
    for step in steps:
        not_run = Outcome(False, f"{step.name}: not run, since a step that it needs failed", "")
        print(f"  {outcomes.setdefault(step.name, not_run).summary}", flush=True)
    if failed := [name for name, outcome in outcomes.items() if not outcome.passed]:
        sys.exit(f"failed steps: {' '.join(failed)}")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs the scripts of list.txt side by side, and says for each whether its bug still shows.

They are expected to fail. This program fails only if one cannot be set up, or if a control shows.
"""

import argparse
import os
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCE = HERE.parents[1]
PROGRAMS = SOURCE / "target/known-bugs/bin"
NOT_SET_UP = "NOT SET UP"
VERDICTS = {1: "shows", 0: "did not show"}


@dataclass
class Case:
    bug: str
    is_in_ci: bool
    command: list[str]


def read_list() -> list[Case]:
    cases = []
    for number, line in enumerate((HERE / "list.txt").read_text().splitlines(), 1):
        match shlex.split(line, comments=True):
            case []:
                pass
            case [bug, "ci" | "manual" as runs, script, *arguments]:
                if not (HERE / script).is_file():
                    sys.exit(f"list.txt:{number}: there is no {script}")
                cases.append(Case(bug, runs == "ci", [script, *arguments]))
            case _:
                sys.exit(f"list.txt:{number}: expected an id, `ci` or `manual`, and a script")
    return cases


def play(command: list[str], is_in_memory: bool, seconds: int) -> tuple[str, str]:
    """A script's verdict, and its last line or, if it has no verdict, the end of its output."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o1777)  # Some scripts start processes as another user.
        settings = {
            "IN_MEMORY": "1" * is_in_memory,
            "PATH": f"{PROGRAMS}:{os.environ['PATH']}",
            "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONPATH": str(HERE),
            "TIDEWATER_BIN": os.path.abspath(os.environ["TIDEWATER_BIN"]),
            "TIDEWATER_SRC": str(SOURCE),
            "TMPDIR": folder,
        }
        limit = ["timeout", "--verbose", "--kill-after=5", str(seconds)]
        done = subprocess.run(
            [HERE / "isolate", *limit, PROGRAMS / "python", HERE / command[0], *command[1:]],
            env=os.environ | settings,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            check=False,
        )
    last = done.stdout.strip().rpartition("\n")[2]
    # Python also exits with 1 when a script cannot be loaded.
    if done.returncode in VERDICTS and last.upper().startswith(("BUG", "OK")):
        return VERDICTS[done.returncode], last[:200]
    return NOT_SET_UP, f"{last[:200]}\n{done.stdout[-2000:]}{done.stderr[-2000:]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", nargs="*", help="only these bugs, also if CI leaves them out")
    parser.add_argument("--control", action="store_true", help="leave the triggers out")
    parser.add_argument("--timeout", type=int, default=300, help="seconds for each script")
    jobs = 4 * len(os.sched_getaffinity(0))  # They mostly wait.
    parser.add_argument("--jobs", type=int, default=jobs, help="scripts at once")
    options = parser.parse_args()
    cases = [it for it in read_list() if (it.bug in options.ids if options.ids else it.is_in_ci)]
    if unknown := set(options.ids) - {it.bug for it in cases}:
        sys.exit(f"list.txt has no {', '.join(sorted(unknown))}")

    def report(case: Case) -> str:
        command, began = case.command + ["control"] * options.control, time.monotonic()
        verdict, text = play(command, case.is_in_ci, options.timeout)
        name = f"{case.bug:<17} {' '.join(command)} ({time.monotonic() - began:.0f} s)"
        print(f"{verdict:<13} {name}: {text}\n", end="", flush=True)
        return verdict

    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(report, cases))
    missed, unset = (
        [case.bug for case, verdict in zip(cases, verdicts) if verdict == kind]
        for kind in (VERDICTS[0], NOT_SET_UP)
    )
    shown = verdicts.count(VERDICTS[1])
    print(f"{len(cases)} tests, {shown} show their bugs. Did not show: {' '.join(missed) or '-'}")
    if unset:
        sys.exit(f"Not set up: {' '.join(unset)}")
    if options.control and shown:
        sys.exit("A bug showed without its trigger.")


if __name__ == "__main__":
    main()

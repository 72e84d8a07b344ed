#!/usr/bin/env python3
"""Runs the scripts of list.txt side by side, and says for each whether its bug still shows.

They are expected to fail, so only a malformed list or a missing script fails this program.
"""

import argparse
import contextlib
import os
import shlex
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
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


def play(command: list[str], net: str, seconds: float) -> tuple[str, str]:
    """A script's verdict and last line. It has its own folder, addresses and process group."""
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
        tempfile.TemporaryFile("w+", errors="replace") as output,
    ):
        script = subprocess.Popen(
            [sys.executable, "-B", HERE / command[0], *command[1:]],
            env={**os.environ, "NET": net, "TMPDIR": folder},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        try:
            code = script.wait(seconds)
        except subprocess.TimeoutExpired:
            return "not set up", f"no verdict in {seconds:.0f} s"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(script.pid, signal.SIGKILL)
            script.wait()
        output.seek(0)
        last = output.read().strip().rpartition("\n")[2]
    # Python also exits with 1 when a script cannot be loaded.
    has_verdict = code in VERDICTS and last.upper().startswith(("BUG", "OK"))
    return VERDICTS[code] if has_verdict else "not set up", last


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", nargs="*", help="only these bugs, also if CI leaves them out")
    parser.add_argument("--control", action="store_true", help="leave the triggers out")
    parser.add_argument("--timeout", type=float, default=150, help="seconds for each script")
    options = parser.parse_args()
    cases = [it for it in read_list() if (it.bug in options.ids if options.ids else it.is_in_ci)]

    def report(number: int, case: Case) -> str:
        command = case.command + ["control"] * options.control
        verdict, last = play(command, f"127.{20 + os.getpid() % 200}.{number}", options.timeout)
        return f"{verdict:<13} {case.bug:<12} {' '.join(command)}: {last[:200]}"

    with ThreadPoolExecutor(max(1, len(cases))) as pool:
        for line in pool.map(report, range(len(cases)), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()

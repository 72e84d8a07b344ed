#!/usr/bin/env python3
"""Plays the drill's blip with or without `tidewater fleet --watch` beside it.

Usage: bench-fleet.py TIDEWATER watched|unwatched [DRILL_FLAG...]
Run the two alternately, and compare the time to ready and the nodes' CPU.
"""

import re
import subprocess
import sys
import tempfile
from contextlib import ExitStack

from drill_cluster import running_drill

FIGURES = re.compile(r"  (ready p\d+|CPU, all nodes|leadership lag|steal)  |PASSED|FAILED")


def main(binary: str, is_watched: bool, flags: list[str]) -> int:
    with tempfile.TemporaryFile("w+") as log:
        with running_drill(binary, ["blip", *flags]) as (drill, endpoints), ExitStack() as stack:
            if is_watched:
                command = [binary, "fleet", "--watch", f"--endpoints={endpoints}"]
                fleet = stack.enter_context(subprocess.Popen(command, stdout=log))
                stack.callback(fleet.terminate)
            report = drill.communicate()[0]
        log.seek(0)
        for line in log.readlines()[-36::3]:
            print(*line.split("\t")[:2])
    print(*filter(FIGURES.match, report.splitlines()), sep="\n")
    return drill.returncode


if __name__ == "__main__":
    if sys.argv[2:3] not in (["watched"], ["unwatched"]):
        sys.exit(__doc__)
    sys.exit(main(sys.argv[1], sys.argv[2] == "watched", sys.argv[3:]))

"""Keeps some nodes on one core, and everything else off it. It needs two cores."""

import os

from rig import spawn

CORES = os.sched_getaffinity(0)
ON_THE_CORE = ["taskset", "-c", str(max(CORES))]
os.sched_setaffinity(0, CORES - {max(CORES)})


def confine(nodes):
    """Call it before they start."""
    for node in nodes:
        node.program = [*ON_THE_CORE, *node.program]
    return nodes


def add_busy_loops(count):
    for _ in range(count):
        spawn([*ON_THE_CORE, "sh", "-c", "while :; do :; done"], "loops.log")

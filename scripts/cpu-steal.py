#!/usr/bin/env python3
"""Keeps every core busy, and prints the share of that CPU time which the host withheld.

Run it on all machines at once before a large drill, since machines may share a host.
"""

import argparse
import multiprocessing
import os
import time

from machine_sampler import read_cpu, withheld_share


def spin(seconds: float) -> None:
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=8)
    seconds, cores = parser.parse_args().seconds, len(os.sched_getaffinity(0))
    before = read_cpu()
    with multiprocessing.Pool(cores) as pool:
        pool.map(spin, [seconds] * cores, chunksize=1)
    print(f"{withheld_share(before, read_cpu()):.0%} withheld")


if __name__ == "__main__":
    main()

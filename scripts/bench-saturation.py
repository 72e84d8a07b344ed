#!/usr/bin/env python3
"""Starts fleets on clusters that are short of packets or CPU, and prints figures beside targets.

    bench-saturation.py --build TIDEWATER,GOFLEET burst:module 'weak-three:*'
    bench-saturation.py --build OLD,OLD_GOFLEET --build NEW,NEW_GOFLEET --runs 3 'crowd:*'
    bench-saturation.py --build TIDEWATER,GOFLEET --search 1 20

Real nodes and clients run on one machine, each node in a network namespace with a limited link and
a share of a core. A case takes about a minute on 4 to 8 cores. saturation/cases.py has the cases.

It exits with 0 if the last build met every target, with 1 if not, and with 2 if a case could not
be played. It needs root, version 1 of control groups, tun and loop devices, cc, ip and openssl. It
has its own network, mounts and process ids, so nothing outlives it. It takes its cores ahead of
other programs, so choose them with taskset.
"""

import argparse
import dataclasses
import fnmatch
import json
import os
import subprocess
import sys
import traceback
from pathlib import Path

from saturation import figures, report, search, trial
from saturation.cases import CASES, Case, Trouble
from saturation.limits import Group
from saturation.namespaces import GROUP_VARIABLE, run_in_own_namespaces


def programs(text: str) -> list[Path]:
    paths = [Path(part).resolve() for part in text.split(",")]
    if len(paths) > 2 or not all(it.is_file() and os.access(it, os.X_OK) for it in paths):
        raise argparse.ArgumentTypeError(f"{text!r} is not one or two programs")
    return paths


def setting(text: str) -> tuple[str, object]:
    name, _, value = text.partition("=")
    names = [it.name for it in dataclasses.fields(Case) if "target" not in it.name]
    if name not in names:
        raise argparse.ArgumentTypeError(f"{name!r} is not one of {', '.join(names)}")
    if isinstance(getattr(Case, name), str):
        return name, value
    parsed = json.loads(value)
    if name == "troubles":
        return name, tuple(Trouble(**it) for it in parsed)
    usual = getattr(Case, name)
    if usual is not None and not (isinstance(parsed, int | float) and parsed >= 0):
        raise argparse.ArgumentTypeError(f"{name} takes a value such as {json.dumps(usual)}")
    return name, parsed


def parse_options() -> tuple[argparse.Namespace, dict[str, Case]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="cases:\n  " + "\n  ".join(sorted(CASES)),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help="a name, or a pattern with *")
    add(
        "--search",
        type=int,
        nargs=2,
        metavar=("FIRST", "LAST"),
        help="draw a case from each of these seeds, and require it to settle once its shortage has ended",
    )
    add(
        "--build",
        type=programs,
        action="append",
        required=True,
        metavar="TIDEWATER[,GOFLEET]",
        help="give several to run them alternately",
    )
    add("--drill", type=programs, help="play the drill from this program, for every build")
    add("--runs", type=int, default=1, help="of each case and build, each with the next seed")
    add(
        "--set",
        type=setting,
        action="append",
        default=[],
        metavar="FIELD=VALUE",
        help="change a field of the cases, such as cores=0.2 or fleet_flags=-patient",
    )
    add("--keep", type=Path, help="a folder for each run's logs, records and samples")
    options = parser.parse_args()
    cases: dict[str, Case] = {}
    for pattern in options.cases:
        if not (names := fnmatch.filter(CASES, pattern)):
            parser.error(f"there is no case {pattern!r}; --help lists them")
        cases |= {name: CASES[name] for name in names}
    if options.search:
        first, last = options.search
        cases |= {f"search-{seed}": search.draw(seed) for seed in range(first, last + 1)}
    if not cases:
        parser.error("give a case, or --search")
    cases = {name: dataclasses.replace(it, **dict(options.set)) for name, it in cases.items()}
    if any(it.client != "drill" for it in cases.values()) and min(map(len, options.build)) < 2:
        parser.error("Go clients need --build TIDEWATER,GOFLEET")
    if options.runs < 1:
        parser.error("--runs must be at least 1")
    return options, cases


def run_all(options: argparse.Namespace, cases: dict[str, Case], group: Group) -> int:
    builds = [
        trial.Build(f"build {n}", server, (options.drill or [server])[0], next(iter(rest), None))
        for n, (server, *rest) in enumerate(options.build, 1)
    ]
    # Other programs on these cores must not delay the samples, or the start of a trouble.
    group.child("watcher", 1).take_this_process()
    results: report.Results = {}
    status = 0
    for run in range(options.runs):
        for name, case in cases.items():
            seeded = dataclasses.replace(case, seed=case.seed + run)
            for build in builds:
                title = f"{name}, {build.name}, seed {seeded.seed}"
                print(title, flush=True)
                keep = options.keep and options.keep / title.replace(", ", "_").replace(" ", "")
                try:
                    outcome = trial.run(seeded, build, group, keep)
                except (OSError, RuntimeError, ValueError, subprocess.SubprocessError):
                    traceback.print_exc()
                    status = 2
                    continue
                found = figures.work_out(outcome)
                report.print_run(outcome, found)
                results.setdefault(name, {}).setdefault(build.name, []).append(found)
    all_met = report.print_summary(cases, results)
    return status or int(not all_met)


def main() -> int:
    options, cases = parse_options()
    if GROUP_VARIABLE in os.environ:
        return run_all(options, cases, Group(os.environ[GROUP_VARIABLE]))
    try:
        return run_in_own_namespaces()
    except OSError as error:
        print(f"cannot set up: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())

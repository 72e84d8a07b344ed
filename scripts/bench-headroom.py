#!/usr/bin/env python3
"""Checks what `drill --find-limit` predicts against what real Go clients then get.

    bench-headroom.py TIDEWATER GOFLEET usual-cpu
    bench-headroom.py TIDEWATER GOFLEET heavy-link --two-down

It profiles a small fleet of real clients, lets the drill search five limited voters with that
profile, and then searches the same voters with the real clients. A case takes about 8 minutes on
2 cores. It exits with 0 if the prediction is within a quarter, and with 1 if not.

It needs what bench-saturation.py needs, and also takes its cores ahead of other programs.
"""

import argparse
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from saturation.cases import Case
from saturation.cluster import Cluster, node_names
from saturation.limits import Group, mounted
from saturation.namespaces import GROUP_VARIABLE, run_in_own_namespaces
from saturation.network import Network

CLIENTS_WEIGHT = 8
RAMP_S, READY_WITHIN_S, GIVE_UP_S = 12, 5, 21
PROFILE_S, DATA_KEYS_EACH = 10, 2
TOLERANCE, PRECISION = 0.25, 1.15
VOTERS = Case(voters=5, replicas=0, link=0, history="4h", round_trip_ms=1, peer_packet_cost=0.1)


@dataclass(frozen=True)
class Check:
    voters: Case
    instances: int
    gofleet_flags: str


USUAL = "-endpoints-each=3"
HEAVY = (
    "-endpoints-each=5 -ttl=5 -service-size=20 -services-watched=3 -configs-watched=3"
    " -value-bytes=2000"
)
CHECKS = {
    f"{fleet}-{limit}": Check(voters, instances, flags)
    for fleet, instances, flags in [
        ("usual", 400, USUAL),
        ("heavy", 400, HEAVY),
        ("module", 600, "-module"),
    ]
    for limit, voters in [("cpu", replace(VOTERS, cores=0.1)), ("link", replace(VOTERS, link=2000))]
}


@dataclass(frozen=True)
class Site:
    """Five voters, and a machine for their clients."""

    cluster: Cluster
    folder: Path
    enter: list[str]

    def command(self, program: Path, action: str, flags: str = "") -> list[str]:
        endpoints = self.cluster.client_flags(self.cluster.voters)
        return [*self.enter, str(program), action, *endpoints, *flags.split()]


@dataclass(frozen=True)
class Bench:
    tidewater: Path
    gofleet: Path
    check: Check
    two_down: bool
    group: Group
    out: Path

    @contextmanager
    def site(self) -> Iterator[Site]:
        with ExitStack() as cleanup:
            folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="headroom-")))
            cleanup.enter_context(mounted(folder, "-t", "tmpfs", "tmpfs"))
            group, case = self.group.child(folder.name, 1), self.check.voters
            cleanup.callback(group.remove)
            network = Network([*node_names(case), "fleet"], case, folder, group, cleanup)
            cluster = Cluster(self.tidewater, case, network, folder, group, cleanup)
            clients = group.child("fleet", CLIENTS_WEIGHT)
            yield Site(cluster, folder, [*clients.enter(), *network.machines["fleet"].enter()])

    def impair(self, site: Site) -> None:
        site.cluster.limit(0)
        for follower in site.cluster.voters[: 2 * self.two_down]:
            os.killpg(follower.process.pid, signal.SIGKILL)

    def load(self, site: Site, instances: int) -> str:
        """Loads that fleet's data, and returns the flags that play it."""
        keys = f"-data-keys={DATA_KEYS_EACH * instances}"
        subprocess.run(site.command(self.gofleet, "load", keys), check=True)
        return f"-instances={instances} -data-keys-each={DATA_KEYS_EACH} {self.check.gofleet_flags}"

    def profile(self) -> None:
        with self.site() as site:
            flags = self.load(site, self.check.instances) + " -once -ramp=3s -lifetime=2m"
            play = site.command(self.gofleet, "play", flags)
            with subprocess.Popen(
                play, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as fleet:
                try:
                    time.sleep(12)
                    command = site.command(self.tidewater, "profile", f"--interval={PROFILE_S}")
                    (self.out / "fleet.toml").write_bytes(subprocess.check_output(command))
                finally:
                    fleet.kill()

    def predict(self) -> int:
        with self.site() as site:
            self.impair(site)
            flags = "two-down" if self.two_down else "blip"
            flags += " --like=fleet.toml --find-limit --json=drill.json --html=drill.html"
            flags += f" --ramp={RAMP_S} --ready-within={READY_WITHIN_S} --give-up={GIVE_UP_S}"
            (self.out / "drill.json").unlink(missing_ok=True)
            subprocess.run(site.command(self.tidewater, "drill", flags), cwd=self.out, check=False)
        (found,) = json.loads((self.out / "drill.json").read_text())
        if not found["is_limit"] or not found["instances"]:
            sys.exit("the drill found no limit")
        return int(found["instances"])

    def holds(self, instances: int) -> bool:
        """Plays a blip of real clients, and judges it as the drill does."""
        with self.site() as site:
            flags = self.load(site, instances) + f" -ramp={RAMP_S}s -give-up={GIVE_UP_S}s"
            self.impair(site)
            records = self.out / f"go-{instances}.json"
            with open(records, "w") as out:
                played = subprocess.run(
                    site.command(self.gofleet, "play", flags), stdout=out, check=False
                )
        report = subprocess.run(
            [self.gofleet, "report", records], capture_output=True, text=True, check=False
        )
        last = json.loads(records.read_text())[-1]["Reached"]
        ready_s, lag_s = (p99_s(last.get(it, {}), instances) for it in ("campaign", "began"))
        is_held = not played.returncode and not report.returncode and ready_s <= READY_WITHIN_S
        print(
            f"  {instances} real clients: {'held' if is_held else 'not held'};",
            f"ready p99 {ready_s:.2f} s; their timers {lag_s:.2f} s late;",
            "; ".join(report.stderr.splitlines()[1:3]),
            flush=True,
        )
        return is_held

    def real_limit(self, guess: int) -> int:
        """Returns the most that were held, once a fleet that is a little larger was not."""
        held, not_held, size = 0, 0, guess
        while size and not (held and not_held and not_held <= PRECISION * held):
            held, not_held = (size, not_held) if self.holds(size) else (held, size)
            if held and not_held:
                size = round(math.sqrt(held * not_held))
            else:
                size = round(held * 1.3) or int(not_held / 1.3)
        return held


def p99_s(reached_ns: dict[str, int], instances: int) -> float:
    """From when each instance was due."""
    times = [
        reached_ns.get(str(n), math.inf) / 1e9 - RAMP_S * n / instances for n in range(instances)
    ]
    return sorted(times)[math.ceil(0.99 * instances) - 1]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("tidewater", type=Path)
    parser.add_argument("gofleet", type=Path)
    parser.add_argument("case", choices=CHECKS)
    parser.add_argument("--two-down", action="store_true", help="kill two followers first")
    parser.add_argument("--keep", type=Path, help="a folder for the profile and the reports")
    options = parser.parse_args()
    if GROUP_VARIABLE not in os.environ:
        return run_in_own_namespaces()
    with tempfile.TemporaryDirectory() as scratch:
        out = (options.keep or Path(scratch)).resolve()
        out.mkdir(parents=True, exist_ok=True)
        programs = options.tidewater.resolve(), options.gofleet.resolve()
        group = Group(os.environ[GROUP_VARIABLE])
        bench = Bench(*programs, CHECKS[options.case], options.two_down, group, out)
        bench.profile()
        predicted = bench.predict()
        real = bench.real_limit(predicted)
    error = predicted / real - 1 if real else math.inf
    print(f"{options.case}: predicted {predicted}, real clients {real}: {error:+.0%}")
    return int(abs(error) > TOLERANCE)


if __name__ == "__main__":
    sys.exit(main())

"""The clients: the drill or gofleet, spread over machines, and what they report at their end."""

import csv
import json
import math
import shlex
import subprocess
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from pathlib import Path

from .cases import Case
from .cluster import Cluster
from .limits import Group
from .network import Machine, Network, spawn

# A fleet outlives its case by this long, with the limits lifted, so that it can report.
AFTERMATH_S = 4
REPORT_LIMIT_S = 90
LAUNCH_S = 2
# The fleet that dies in a blip starts this fast, with the limits lifted.
DEAD_FLEET_RAMP_S, DEAD_FLEET_LIFETIME_S = 8, 12
TTL_S = 8
DRILL_PORT = 7400
GO_FLAGS = {"etcd": [], "options": ["-dial-options"], "module": ["-module"]}
# The drill's checks that a slow cluster fails. Its others find wrong answers.
CHECKS_OF_SPEED = {
    "the first fleet came up in time",
    "every instance got ready",
    "every service has a live leader",
    "no live session was lost",
    "final views are complete",
    "background puts were acknowledged",
    "load caused no election",
}


def fleet_names(case: Case) -> list[str]:
    return [f"f{n}" for n in range(case.fleet_machines)]


@dataclass(frozen=True)
class Start:
    """One instance's times, in seconds from the fleet's start."""

    due: float
    began: float | None
    ready: float | None


@dataclass
class Testimony:
    starts: list[Start] = field(default_factory=list)
    sessions_given_up: int = 0
    # When a session of the module was in doubt.
    doubts: list[float] = field(default_factory=list)
    put_seconds: list[float] = field(default_factory=list)
    # How often the clients met each error.
    errors: Counter[str] = field(default_factory=Counter)
    wrong_answers: Counter[str] = field(default_factory=Counter)


@dataclass
class Fleet:
    program: Path
    case: Case
    cluster: Cluster
    network: Network
    folder: Path
    group: Group
    cleanup: ExitStack
    processes: list[subprocess.Popen[str]] = field(default_factory=list)
    # The Unix time at which its first instance is due.
    began: float = 0
    # The same for the fleet that died before it, if there was one.
    dead_began: float | None = None

    def start(self) -> None:
        """Returns shortly before `began`."""
        raise NotImplementedError

    def status_prefix(self, began: float) -> str:
        """Returns the prefix under which each session of the fleet that `began` then has a key."""
        raise NotImplementedError

    def testify(self) -> Testimony:
        """Waits for the fleet to end."""
        raise NotImplementedError

    def machines(self) -> list[Machine]:
        return [self.network.machines[name] for name in fleet_names(self.case)]

    def check_alive(self) -> None:
        if any(process.poll() is not None for process in self.processes):
            raise RuntimeError(f"a part of the fleet has ended: {self._log()[-1000:]}")

    def _log(self) -> str:
        return (self.folder / "fleet.log").read_text()

    def _spawn(self, enter: list[str], words: list[str], output: str) -> subprocess.Popen[str]:
        command = [*self.group.enter(), *enter, str(self.program), *words]
        with open(self.folder / output, "w") as out, open(self.folder / "fleet.log", "a") as log:
            return spawn(self.cleanup, command, cwd=self.folder, stdout=out, stderr=log)

    def _wait(self) -> None:
        for process in self.processes:
            process.wait(REPORT_LIMIT_S)


class GoFleet(Fleet):
    def start(self) -> None:
        case, voters = self.case, self.cluster.client_flags(self.cluster.voters)
        if self._spawn([], ["load", *voters, f"-data-keys={case.data_keys}"], "load.log").wait():
            raise RuntimeError(f"the data was not loaded: {self._log()[-1000:]}")
        self.began = time.time() + LAUNCH_S
        if case.after_blip:
            dead = replace(case, ramp_s=DEAD_FLEET_RAMP_S, client="module", fleet_flags="")
            self.processes = self._play(dead, DEAD_FLEET_LIFETIME_S, "dead")
            self.dead_began = self.began
            self.began += DEAD_FLEET_LIFETIME_S + 0.5
            time.sleep(self.began - LAUNCH_S - time.time())
            self.check_alive()
        self.processes = self._play(case, case.seconds + AFTERMATH_S, "share")

    def _play(self, case: Case, lifetime_s: int, name: str) -> list[subprocess.Popen[str]]:
        words = ["play", "-once", *self.cluster.client_flags(self.cluster.serving())]
        words += [f"-instances={case.instances}", f"-endpoints-each={case.endpoints_each}"]
        words += [f"-start={self.began:.3f}", f"-ramp={case.ramp_s}s", f"-lifetime={lifetime_s}s"]
        words += [f"-seed={case.seed}", *GO_FLAGS[case.client], *shlex.split(case.fleet_flags)]
        return [
            self._spawn(
                it.enter(), [*words, f"-share={n}/{case.fleet_machines}"], f"{name}{n}.json"
            )
            for n, it in enumerate(self.machines(), 1)
        ]

    def status_prefix(self, began: float) -> str:
        # gofleet names a fleet by its start, in base 36.
        rest, name = int(round(began, 3)), ""
        while rest:
            rest, digit = divmod(rest, 36)
            name = "0123456789abcdefghijklmnopqrstuvwxyz"[digit] + name
        return f"/status/{name}-"

    def testify(self) -> Testimony:
        self._wait()
        case, testimony = self.case, Testimony()
        began: dict[int, float] = {}
        ready: dict[int, float] = {}
        for share in range(1, case.fleet_machines + 1):
            [record] = json.loads((self.folder / f"share{share}.json").read_text())
            for step, times in ("began", began), ("campaign", ready):
                times.update((int(it), ns / 1e9) for it, ns in record["Reached"][step].items())
            testimony.sessions_given_up += len(record["Reached"]["lost"])
            testimony.doubts += [ns / 1e9 for ns in record["Doubts"] or []]
            testimony.put_seconds += [ns / 1e9 for ns in record["Puts"] or []]
            counts = record["Counts"]
            testimony.errors.update(counts["retried"])
            testimony.errors.update({f"{it} timed out": n for it, n in counts["timed out"].items()})
            for message, count in counts["broken"].items():
                is_wrong = any(word in message for word in ("backwards", "skipped"))
                (testimony.wrong_answers if is_wrong else testimony.errors)[message] += count
        testimony.starts = [
            Start(case.ramp_s * n / case.instances, began.get(n), ready.get(n))
            for n in range(case.instances)
        ]
        return testimony


class DrillFleet(Fleet):
    def start(self) -> None:
        case, cluster = self.case, self.cluster
        if case.after_blip:
            raise ValueError("only the Go clients can start after a blip")
        # The drill ends at --blip-at if its fleet has come up, and otherwise when it gives up.
        ends_s, set_up_s = case.seconds + 1, AFTERMATH_S + case.data_keys / 10_000
        words = ["drill", "steady", f"--instances={case.instances}", f"--seed={case.seed}"]
        words += [f"--warm-up={case.ramp_s}", f"--give-up={ends_s - case.ramp_s}", "--duration=0.1"]
        words += [f"--blip-at={math.ceil(time.time() + set_up_s + ends_s)}"]
        words += [f"--data-keys={case.data_keys}", *["--put-rate=10"] * (case.replicas > 0)]
        words += shlex.split(case.fleet_flags)
        meeting = f"{self.network.watcher.host}:{DRILL_PORT}"
        lead = [*cluster.client_flags(cluster.voters), "--prefix=/rig/", "--keep-data"]
        lead += [f"--listen={meeting}", f"--generators={case.fleet_machines}"]
        lead += ["--json=drill.json", "--starts=starts.csv"]
        self.processes = [self._spawn([], words + lead, "drill.log")]
        words += [*cluster.client_flags(cluster.serving()), f"--join={meeting}"]
        for n, machine in enumerate(self.machines(), 1):
            part = f"--part={n}/{case.fleet_machines}"
            self.processes.append(self._spawn(machine.enter(), [*words, part], f"part{n}.log"))
        while f"starting {case.instances} instances" not in self._log():
            self.check_alive()
            time.sleep(0.01)
        self.began = time.time() + 0.5

    def status_prefix(self, began: float) -> str:
        return "/rig/fleet/status/"

    def testify(self) -> Testimony:
        self._wait()
        text = (self.folder / "drill.json").read_text()
        if not text:
            raise RuntimeError(f"the drill gave no report: {self._log()[-1000:]}")
        [report] = json.loads(text)
        failed = {check["name"]: check["failed"] for check in report["checks"] if check["failed"]}
        with open(self.folder / "starts.csv") as file:
            rows = list(csv.DictReader(file))
        origin = min(int(row["due"]) for row in rows)

        def seconds(micros: str) -> float | None:
            return (int(micros) - origin) / 1e6 if micros else None

        return Testimony(
            starts=[
                Start(seconds(row["due"]) or 0, seconds(row["started"]), seconds(row["entered"]))
                for row in rows
            ],
            sessions_given_up=failed.get("no live session was lost", 0),
            errors=Counter(report["retried"]),
            wrong_answers=Counter({it: n for it, n in failed.items() if it not in CHECKS_OF_SPEED}),
        )

"""One run of one case."""

import json
import shutil
import tempfile
import time
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from pathlib import Path

from .cases import Case
from .cluster import Cluster, node_names
from .fleets import DrillFleet, Fleet, GoFleet, Testimony, fleet_names
from .limits import Group, mounted
from .network import Network
from .sampler import Sample, Sampler

FLEET_WEIGHT = 8


@dataclass(frozen=True)
class Build:
    name: str
    server: Path
    drill: Path
    gofleet: Path | None


@dataclass(frozen=True)
class Outcome:
    case: Case
    # One for each second, from the fleet's start.
    samples: list[Sample]
    testimony: Testimony
    sessions_deleted: int
    dead_late_s: float | None


def run(case: Case, build: Build, group: Group, keep: Path | None) -> Outcome:
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="saturation-")))
        cleanup.enter_context(mounted(folder, "-t", "tmpfs", "tmpfs"))
        if keep:
            cleanup.callback(keep_files, folder, keep)
        group = group.child(folder.name, 1)
        cleanup.callback(group.remove)
        network = Network(node_names(case) + fleet_names(case), case, folder, group, cleanup)
        cluster = Cluster(build.server, case, network, folder, group, cleanup)
        is_drill = case.client == "drill"
        program = build.drill if is_drill else build.gofleet
        assert program, "the command line was checked"
        kind: type[Fleet] = DrillFleet if is_drill else GoFleet
        clients = group.child("fleet", FLEET_WEIGHT)
        fleet = kind(program, case, cluster, network, folder, clients, cleanup)
        fleet.start()
        cluster.put_leader_last()
        sampler, samples = Sampler(cluster, network, fleet), []
        cleanup.callback(sampler.close)
        for second in range(case.seconds + 1):
            time.sleep(max(0, fleet.began + second - time.time()))
            cluster.limit(second)
            samples.append(sampler.read())
            cluster.check_alive()
            fleet.check_alive()
        cluster.limit(None)
        # A node that was behind now catches up, and no lease has yet missed the fleet.
        time.sleep(1)
        deleted = sampler.sessions_deleted()
        (folder / "samples.json").write_text(json.dumps([asdict(it) for it in samples]))
        return Outcome(case, samples, fleet.testify(), deleted, sampler.dead_late_s())


def keep_files(folder: Path, into: Path) -> None:
    into.mkdir(parents=True, exist_ok=True)
    for path in folder.iterdir():
        if path.suffix in (".log", ".json", ".csv"):
            shutil.copy(path, into)

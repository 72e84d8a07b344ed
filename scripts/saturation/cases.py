"""What is played. A case's name is its situation, a colon, and its client."""

from dataclasses import dataclass, replace
from typing import Literal

# The drill's stock start; etcd's Go client; that with the dial options; Tidewater's Go module.
Client = Literal["drill", "etcd", "options", "module"]
GO_CLIENTS: tuple[Client, ...] = ("etcd", "options", "module")


@dataclass(frozen=True)
class Trouble:
    """A time in which some of the nodes that serve clients have less. A leader is the last node."""

    nodes: tuple[int, ...]
    from_s: int
    until_s: int | None = None
    link: int | None = None
    cores: float | None = None
    # The share of their packets that is lost.
    loss: float = 0
    # They get their share of a core in turns this far apart, so they are paused for most of that.
    turn_ms: int = 0
    # They are killed at its start, and stay down.
    killed: bool = False
    # It is of the voters, though others serve the clients.
    of_voters: bool = False

    def is_on(self, second: int) -> bool:
        return self.from_s <= second and (self.until_s is None or second < self.until_s)


@dataclass(frozen=True)
class Case:
    client: Client = "drill"
    instances: int = 2400
    ramp_s: int = 20
    # When the fleet is judged.
    seconds: int = 55
    endpoints_each: int = 3
    # Whether another fleet has just died, whose leases end while this one starts.
    after_blip: bool = False
    data_keys: int = 2000
    fleet_machines: int = 2
    fleet_flags: str = ""
    seed: int = 1

    voters: int = 3
    # If there are any, the clients use only these.
    replicas: int = 8
    # Whether those are edges.
    edges: bool = False
    # The limit on open files of the first two of those. 0 leaves it as it is.
    descriptors: int = 0
    mutual_tls: bool = False
    history: str = "6s"
    serve_flags: str = ""
    # Whether the leadership has changed hands once before the fleet starts.
    after_failover: bool = False

    # Each serving node's link, in the units a second that wire.c defines. 0 is no limit.
    link: int = 3500
    queue_ms: int = 30
    round_trip_ms: float = 0
    peer_packet_cost: float = 1
    # Each serving node's share of a core. 0 is no limit.
    cores: float = 0
    # Each voter's disk, in MiB and operations a second. Without one, data is kept in memory.
    disk: tuple[int, int] | None = None
    troubles: tuple[Trouble, ...] = ()

    # The most that each figure, by its name in figures.py, may be.
    targets: tuple[tuple[str, float], ...] = ()
    # Goodput must be at least this share of the best among these cases, if they were run too.
    goodput_target: tuple[float, tuple[str, ...]] | None = None

    def serving_nodes(self) -> int:
        return self.replicas or self.voters

    def shortage_ends_s(self) -> int | None:
        return max((it.until_s for it in self.troubles if it.until_s), default=None)


def replica_cases() -> dict[str, Case]:
    """Eight replicas whose links carry only so many packets."""
    three, everyone = (0, 1, 2), tuple(range(8))
    none_lost = (("lost", 0),)
    loads = {f"load-x{load}:drill": load for load in (1, 2, 4, 10)}
    cases = {
        name: Case(
            instances=2000 * load,
            fleet_machines=max(2, load // 2),
            troubles=(Trouble(three, 0, link=1500),),
            goodput_target=(0.8, tuple(loads)),
        )
        for name, load in loads.items()
    }
    for client in ("drill", *GO_CLIENTS):
        base, weak = Case(targets=none_lost), 500
        if client != "drill":
            allowed = 23 if client == "etcd" else 0
            base = Case(client, instances=1200, link=5000, targets=(("lost", allowed),))
            weak = 700
        cases[f"weak-three:{client}"] = replace(base, troubles=(Trouble(three, 18, link=weak),))
        cases[f"weak-all:{client}"] = replace(
            base, troubles=(Trouble(everyone, 22, 42, link=900),), seconds=60
        )
        cases[f"recovery:{client}"] = replace(
            base,
            troubles=(Trouble(everyone, 5, 25, link=900),),
            targets=(("full_pace_s", 3),),
        )
    crowd = Case("etcd", instances=2000, link=2000)
    cases["crowd:etcd"] = crowd
    for ours in ("options", "module"):
        cases[f"crowd:{ours}"] = replace(
            crowd, client=ours, targets=none_lost, goodput_target=(1, ("crowd:etcd",))
        )
    return cases


def voter_cases() -> dict[str, Case]:
    """A twentieth of 40,000 clients on five voters of 4 cores, on separate machines.

    What grows with the fleet is divided by 20: data, CPU and the links. Times stay as they are, and
    so does the disk, whose cost is in its syncs. One voter's host withholds much of its CPU.
    """
    slow_voter = Trouble((0,), 8, cores=0.14)
    blip = Case(
        instances=2000,
        ramp_s=30,
        seconds=45,
        after_blip=True,
        data_keys=100_000,
        fleet_machines=4,
        voters=5,
        replicas=0,
        mutual_tls=True,
        history="4h",
        link=5000,
        queue_ms=100,
        round_trip_ms=2,
        peer_packet_cost=0.05,
        cores=0.21,
        disk=(125, 3000),
        troubles=(slow_voter,),
    )
    all_up = (("lost", 0), ("unready", 0))
    cases = {}
    for client in GO_CLIENTS:
        is_module = client == "module"
        base = replace(blip, client=client, endpoints_each=5 if is_module else 2)
        cases[f"blip:{client}"] = replace(
            base, targets=(*all_up, ("ready_p99_s", 0.1 if is_module else 0.5))
        )
        cases[f"burst:{client}"] = replace(
            base, ramp_s=1, targets=(*all_up, ("all_ready_s", 15 if is_module else 25))
        )
        # The voters have some room, but one has half of its CPU. In the last case another is dark.
        half, dark = Trouble((0,), 0, cores=0.14), Trouble((1,), 0, loss=1)
        starved = replace(base, cores=0.28, troubles=(half,), targets=all_up)
        cases[f"starved-blip:{client}"] = starved
        cases[f"starved-burst:{client}"] = replace(starved, ramp_s=1)
        cases[f"starved-dark:{client}"] = replace(starved, after_blip=False, troubles=(half, dark))
        # A client must have an endpoint that still answers.
        cases[f"silent-two:{client}"] = replace(
            base,
            seconds=55,
            endpoints_each=max(3, base.endpoints_each),
            troubles=(slow_voter, Trouble((1, 2), 6, 36, loss=1)),
            targets=() if client == "etcd" else (*all_up, ("ready_p99_s", 1), ("doubts_after", 0)),
        )
    cases["single-cores:drill"] = replace(
        blip,
        instances=4000,
        seconds=75,
        after_blip=False,
        data_keys=10_000,
        mutual_tls=False,
        link=0,
        cores=0.1,
        disk=None,
        troubles=(),
        targets=all_up,
    )
    return cases


def edge_cases() -> dict[str, Case]:
    """Ten very unequal edges under five voters. The leader and two edges die in the ramp."""
    kills = (Trouble((8, 9), 6, killed=True), Trouble((4,), 6, killed=True, of_voters=True))
    troubles = {
        "calm": (),
        "failover": kills,
        "unequal": (
            Trouble((0,), 0, cores=0.02),
            Trouble((1,), 0, cores=0.03, turn_ms=700),
            Trouble((2,), 0, link=1500),
            *kills,
        ),
        "slow-sources": (Trouble((0, 1), 3, cores=0.02, turn_ms=600, of_voters=True),),
        "full-links": (Trouble(tuple(range(10)), 0, link=2500), *kills),
    }
    cases = {}
    for client in ("drill", *GO_CLIENTS):
        base = Case(
            client,
            instances=2400 if client == "drill" else 700,
            seconds=40,
            after_blip=client != "drill",
            endpoints_each=4,
            voters=5,
            replicas=10,
            edges=True,
            history="4h",
            link=8000,
            round_trip_ms=2,
            peer_packet_cost=0.05,
        )
        for name, it in troubles.items():
            late = (("dead_late_s", 4 if it else 1),) * base.after_blip
            targets = (("lost", 0), ("unready", 0), *late)
            cases[f"edges-{name}:{client}"] = replace(base, troubles=it, targets=targets)
        cases[f"edges-few-files:{client}"] = replace(
            cases[f"edges-failover:{client}"], descriptors=600
        )
    return cases


CASES = replica_cases() | voter_cases() | edge_cases()

"""What is read from outside the nodes and the fleet. Counters are cumulative."""

import base64
import contextlib
import http.client
import json
import math
import os
import threading
import time
from dataclasses import dataclass

from machine_sampler import read_cpu, read_tcp, read_threads

from .cluster import Cluster, Node
from .fleets import DEAD_FLEET_LIFETIME_S, TTL_S, Fleet
from .network import Network, Traffic

LINES = ("tidewater_connections_waiting", "tidewater_handshakes_waiting")
CLOCK_LATE = "tidewater_expiry_lag_seconds"
SCRAPE_LEAD_S = 0.25


@dataclass(frozen=True)
class NodeSample:
    connections: int
    line: int
    traffic: Traffic
    ran_s: float
    # Its last metrics, without the zeros.
    metrics: dict[str, float]


@dataclass(frozen=True)
class Sample:
    nodes: list[NodeSample]
    # How far the lease clock has fallen behind in the last ten seconds.
    clock_late_s: float
    lost: int
    dials: int
    fleet_packets: int
    fleet_ran_s: float
    wire_ran_s: float
    fleet_writes: int
    wire_late_s: float
    wire_packets: int
    cpu: dict[str, float]


class Sampler:
    def __init__(self, cluster: Cluster, network: Network, fleet: Fleet) -> None:
        self._cluster, self._network, self._fleet = cluster, network, fleet
        self._metrics: dict[str, dict[str, float]] = {}
        self._is_finished = threading.Event()
        self._voter = cluster.untroubled_voter()
        for node in cluster.serving() + [self._voter] * bool(cluster.replicas):
            self._scrape(node)
            threading.Thread(target=self._keep_scraping, args=[node], daemon=True).start()
        # Threads that have ended stay here, so that the sums never fall.
        self._fleet_threads: dict[str, list[float]] = {}
        self._deletions = Deletions(cluster, fleet.status_prefix(fleet.began), self._is_finished)
        self._expiries = None
        if fleet.dead_began:
            dead = fleet.status_prefix(fleet.dead_began)
            self._expiries = Deletions(cluster, dead, self._is_finished)

    def read(self) -> Sample:
        nodes, machines = self._cluster.serving(), self._fleet.machines()
        late_s, delivered, traffic = self._network.read()
        self._fleet_threads |= read_threads(self._fleet.group.processes())
        dials = sum(read_tcp(["ActiveOpens"], it.holder)["ActiveOpens"] for it in machines)
        return Sample(
            nodes=[self._read_node(it, traffic[it.machine.name]) for it in nodes],
            clock_late_s=self._metrics.get(self._voter.machine.name, {}).get(CLOCK_LATE, 0),
            lost=self._deletions.count,
            dials=dials,
            fleet_packets=sum(traffic[it.name].packets for it in machines),
            fleet_writes=sum(traffic[it.name].writes_received for it in machines),
            fleet_ran_s=ran_s(self._fleet_threads),
            wire_ran_s=ran_s(read_threads([self._network.wire.pid])),
            wire_late_s=late_s,
            wire_packets=delivered,
            cpu=read_cpu(os.sched_getaffinity(0)),
        )

    def sessions_deleted(self) -> int:
        return self._deletions.total()

    def dead_late_s(self) -> float | None:
        """Returns how long after its TTL the last lease of a dead fleet ended."""
        if not self._expiries or not self._fleet.dead_began:
            return None
        due = self._fleet.dead_began + DEAD_FLEET_LIFETIME_S + TTL_S
        return self._expiries.last_at - due if self._expiries.total() else math.inf

    def close(self) -> None:
        self._is_finished.set()

    def _keep_scraping(self, node: Node) -> None:
        """A starved node answers late, so it is asked shortly before each sample, and not in it."""
        while not self._is_finished.wait((self._fleet.began - SCRAPE_LEAD_S - time.time()) % 1):
            self._scrape(node)

    def _scrape(self, node: Node) -> None:
        if fresh := {series: value for series, value in node.metrics().items() if value}:
            self._metrics[node.machine.name] = fresh

    def _read_node(self, node: Node, traffic: Traffic) -> NodeSample:
        metrics = self._metrics.get(node.machine.name, {})
        return NodeSample(
            connections=read_tcp(["CurrEstab"], node.machine.holder)["CurrEstab"],
            line=round(sum(metrics.get(series, 0) for series in LINES)),
            traffic=traffic,
            ran_s=ran_s(read_threads([node.process.pid])),
            metrics=metrics,
        )


def ran_s(threads: dict[str, list[float]]) -> float:
    return sum(ran for ran, _ in threads.values())


class Deletions:
    """Counts the deletions under a prefix, by a watch on a voter.

    In a live fleet each is a session that was lost, even if its client never hears.
    """

    def __init__(self, cluster: Cluster, prefix: str, is_finished: threading.Event) -> None:
        self.count, self.last_at = 0, 0.0
        self._cluster, self._node = cluster, cluster.untroubled_voter()
        self._is_finished, self._has_gap = is_finished, False
        end = prefix[:-1] + chr(ord(prefix[-1]) + 1)
        key, range_end = (base64.b64encode(it.encode()).decode() for it in (prefix, end))
        self._range = {"key": key, "range_end": range_end}
        self._next_revision = 0
        threading.Thread(target=self._watch, daemon=True).start()

    def total(self) -> int:
        if self._has_gap or not self._next_revision:
            raise RuntimeError("the watch that counts lost sessions missed some history")
        return self.count

    def _watch(self) -> None:
        while not self._is_finished.is_set():
            request = {**self._range, "filters": ["NOPUT"], "start_revision": self._next_revision}
            with (
                contextlib.suppress(OSError, http.client.HTTPException, ValueError),
                self._cluster.post(self._node, "/v3/watch", {"create_request": request}) as replies,
            ):
                for line in replies:
                    self._note(line)
            time.sleep(0.1)

    def _note(self, line: bytes) -> None:
        reply = json.loads(line).get("result", {})
        self._has_gap |= "compact_revision" in reply
        if reply.get("created") and not self._next_revision:
            self._next_revision = int(reply["header"]["revision"]) + 1
        for event in reply.get("events", []):
            self.count, self.last_at = self.count + 1, time.time()
            self._next_revision = int(event["kv"]["mod_revision"]) + 1

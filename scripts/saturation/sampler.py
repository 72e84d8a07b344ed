"""What is read from outside the nodes and the fleet. Counters are cumulative."""

import base64
import contextlib
import http.client
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from machine_sampler import read_cpu, read_tcp, read_threads

from .cluster import Cluster, Node
from .fleets import Fleet
from .network import Network, Traffic

LINES = ("tidewater_connections_waiting", "tidewater_handshakes_waiting")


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
        # Threads that have ended stay here, so that the sums never fall.
        self._fleet_threads: dict[str, list[float]] = {}
        self._deletions = Deletions(cluster, fleet.status_prefix())

    def read(self) -> Sample:
        nodes, machines = self._cluster.serving(), self._fleet.machines()
        late_s, delivered, traffic = self._network.read()
        self._fleet_threads |= read_threads(self._fleet.group.processes())
        dials = sum(read_tcp(["ActiveOpens"], it.holder)["ActiveOpens"] for it in machines)
        with ThreadPoolExecutor(len(nodes)) as pool:
            samples = pool.map(lambda it: self._read_node(it, traffic[it.machine.name]), nodes)
        return Sample(
            nodes=list(samples),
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

    def finish(self) -> int:
        """Returns the number of sessions whose keys were deleted."""
        return self._deletions.stop()

    def _read_node(self, node: Node, traffic: Traffic) -> NodeSample:
        name = node.machine.name
        fresh = {series: value for series, value in node.metrics().items() if value}
        metrics = self._metrics[name] = fresh or self._metrics.get(name, {})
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
    """Counts the deletions under a prefix, by a watch on the leader.

    Nobody in the fleet dies, so each is a live session that was lost, even if its client never hears.
    """

    def __init__(self, cluster: Cluster, prefix: str) -> None:
        self.count = 0
        self._cluster, self._node = cluster, cluster.voters[-1]
        self._is_stopped, self._has_gap = False, False
        end = prefix[:-1] + chr(ord(prefix[-1]) + 1)
        key, range_end = (base64.b64encode(it.encode()).decode() for it in (prefix, end))
        self._range = {"key": key, "range_end": range_end}
        self._next_revision = 0
        threading.Thread(target=self._watch, daemon=True).start()

    def stop(self) -> int:
        self._is_stopped = True
        if self._has_gap or not self._next_revision:
            raise RuntimeError("the watch that counts lost sessions missed some history")
        return self.count

    def _watch(self) -> None:
        while not self._is_stopped:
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
            self.count += 1
            self._next_revision = int(event["kv"]["mod_revision"]) + 1

"""The nodes: real `tidewater serve` processes, each on a machine of its own."""

import http.client
import itertools
import json
import os
import shlex
import signal
import ssl
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from node_pages import fetch, parse_metrics

from .cases import Case
from .limits import Group, own_disk
from .network import CLIENT_PORT, METRICS_PORT, PEER_PORT, Machine, Network, spawn

START_LIMIT_S = 30
NODE_WEIGHT = 8


def node_names(case: Case) -> list[str]:
    return [f"v{n}" for n in range(case.voters)] + [f"r{n}" for n in range(case.replicas)]


@dataclass(frozen=True)
class Node:
    machine: Machine
    group: Group
    process: subprocess.Popen[str]

    def page(self, path: str) -> str | None:
        return fetch(f"http://{self.machine.host}:{METRICS_PORT}{path}")

    def metrics(self) -> dict[str, float]:
        return parse_metrics(self.page("/metrics") or "")


class Cluster:
    def __init__(
        self,
        server: Path,
        case: Case,
        network: Network,
        folder: Path,
        group: Group,
        cleanup: ExitStack,
    ) -> None:
        self._server, self._case, self._network = server, case, network
        self._folder, self._group, self._cleanup = folder, group, cleanup
        # One core each, so that a node has as many threads on any machine.
        self._cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
        machines = [network.machines[name] for name in node_names(case)]
        voters, replicas = machines[: case.voters], machines[case.voters :]
        if case.mutual_tls:
            self._issue_certificates(machines)
        peers = {it.name: self._url(it, PEER_PORT) for it in voters}
        members = ",".join(f"{name}={url}" for name, url in peers.items())
        founding = [f"--initial-cluster={members}", "--initial-cluster-state=new"]
        self.voters = self._start_all(voters, founding)
        follows = f"--{'edge' if case.edges else 'replica'}-of={','.join(peers.values())}"
        self.replicas = self._start_all(replicas, [follows])
        self._killed: list[Node] = []
        self.put_leader_last()
        if case.after_failover:
            self._move_leader()

    def serving(self) -> list[Node]:
        return self.replicas or self.voters

    def put_leader_last(self) -> None:
        self.voters.sort(key=lambda node: node.metrics().get("etcd_server_is_leader", 0))

    def client_flags(self, nodes: list[Node]) -> list[str]:
        """Returns the flags with which the drill or gofleet reaches those nodes."""
        flags = [f"--endpoints={','.join(self._url(it.machine, CLIENT_PORT) for it in nodes)}"]
        tls = ["--cacert=ca.pem", "--cert=all.pem", "--key=all.key"]
        return flags + tls * self._case.mutual_tls

    def post(self, node: Node, path: str, body: object) -> http.client.HTTPResponse:
        """Calls the JSON gateway, past every limit on the node's link."""
        connection = http.client.HTTPConnection(node.machine.host, CLIENT_PORT)
        if self._case.mutual_tls:
            tls = ssl.create_default_context(cafile=self._folder / "ca.pem")
            tls.load_cert_chain(self._folder / "all.pem", self._folder / "all.key")
            connection = http.client.HTTPSConnection(node.machine.host, CLIENT_PORT, context=tls)
        connection.request("POST", path, json.dumps(body))
        return connection.getresponse()

    def limit(self, second: int | None) -> None:
        """Gives each node what it has at that second of the case. None lifts all limits."""
        for place, node in enumerate(self.serving()):
            self._limit(node, second, place, is_behind_others=False)
        for place, node in enumerate(self.voters if self.replicas else []):
            self._limit(node, second, place, is_behind_others=True)

    def check_alive(self) -> None:
        for node in self.voters + self.replicas:
            if node.process.poll() is not None and node not in self._killed:
                raise RuntimeError(f"{node.machine.name} has ended: {self._log_tail(node)}")

    def untroubled_voter(self) -> Node:
        """Returns the leader, unless it is a source in trouble."""
        troubled = {place for it in self._case.troubles if it.of_voters for place in it.nodes}
        return [it for place, it in enumerate(self.voters) if place not in troubled][-1]

    def _limit(self, node: Node, second: int | None, place: int, is_behind_others: bool) -> None:
        link, cores, loss, turn_ms = 0, 0.0, 0.0, 0
        if second is not None:
            if not is_behind_others:
                link, cores = self._case.link, self._case.cores
            for it in self._case.troubles:
                if it.of_voters == is_behind_others and place in it.nodes and it.is_on(second):
                    link, cores, loss = it.link or link, it.cores or cores, it.loss or loss
                    turn_ms = it.turn_ms or turn_ms
                    if it.killed and node not in self._killed:
                        self._killed.append(node)
                        os.killpg(node.process.pid, signal.SIGKILL)
        self._network.limit(node.machine, link, loss)
        node.group.limit_cores(cores, turn_ms)

    def _move_leader(self) -> None:
        follower, leader = self.voters[0], self.voters[-1]
        member = json.load(self.post(follower, "/v3/maintenance/status", {}))["header"]["member_id"]
        reply = self.post(leader, "/v3/maintenance/transfer-leadership", {"targetID": member})
        if reply.status != 200:
            raise RuntimeError(f"the leadership did not move: {reply.read()!r}")
        self.put_leader_last()

    def _url(self, machine: Machine, port: int) -> str:
        return f"http{'s' * self._case.mutual_tls}://{machine.host}:{port}"

    def _log_tail(self, node: Node) -> str:
        return (self._folder / f"{node.machine.name}.log").read_text()[-1000:]

    def _issue_certificates(self, machines: list[Machine]) -> None:
        """Everyone shares one certificate, which costs a handshake the same as many would."""
        hosts = ",".join(f"IP:{it.host}" for it in machines)
        leaf = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
        for name, more in ("ca", ""), ("all", f"{leaf} -addext subjectAltName={hosts}"):
            command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
            command += f"-subj /CN={name} -keyout {name}.key -out {name}.pem {more}"
            subprocess.run(command.split(), cwd=self._folder, check=True, capture_output=True)

    def _start_all(self, machines: list[Machine], role: list[str]) -> list[Node]:
        nodes = [self._start(machine, role) for machine in machines]
        deadline = time.monotonic() + START_LIMIT_S
        for node in nodes:
            while node.page("/readyz") is None:
                if time.monotonic() > deadline or node.process.poll() is not None:
                    raise RuntimeError(
                        f"{node.machine.name} does not serve: {self._log_tail(node)}"
                    )
                time.sleep(0.1)
        return nodes

    def _start(self, machine: Machine, role: list[str]) -> Node:
        case, data = self._case, self._folder / machine.name
        group = self._group.child(machine.name, NODE_WEIGHT)
        if case.disk:
            self._cleanup.enter_context(own_disk(data))
            group.limit_disk(data, *case.disk)
        client, peer = self._url(machine, CLIENT_PORT), self._url(machine, PEER_PORT)
        flags = [
            f"--name={machine.name}",
            f"--listen-client-urls={client}",
            f"--advertise-client-urls={client}",
            f"--listen-metrics-urls=http://{machine.host}:{METRICS_PORT}",
            f"--auto-compaction-retention={case.history}",
        ]
        is_voter = machine.name.startswith("v")
        if is_voter or not case.edges:
            flags += [f"--data-dir={data}/data", f"--listen-peer-urls={peer}"]
            flags += [f"--initial-advertise-peer-urls={peer}"]
        for side in ("--", "--peer-") if case.mutual_tls else ():
            files = ["cert-file=all.pem", "key-file=all.key", "trusted-ca-file=ca.pem"]
            flags += [side + flag for flag in [*files, "client-cert-auth"]]
        flags += ["--allow-unauthenticated", *role, *shlex.split(case.serve_flags)]
        pinned = ["taskset", "-c", str(next(self._cores))]
        if case.descriptors and machine.name in ("r0", "r1"):
            pinned += ["prlimit", f"--nofile={case.descriptors}"]
        command = [*group.enter(), *machine.enter(), *pinned, str(self._server), "serve", *flags]
        with open(self._folder / f"{machine.name}.log", "w") as log:
            process = spawn(self._cleanup, command, cwd=self._folder, stdout=log, stderr=log)
        return Node(machine, group, process)

#!/usr/bin/env python3
"""Plays one machine's part in a blip of a large fleet behind replicas.

Run it on every machine at once, with the same arguments but for --index. In the order of --hosts,
the machines are five voters, the replicas, one coordinator, and then the generators' machines.
Their clocks must agree within about 0.1 s, and their network must be private: nothing authenticates.

The coordinator writes the drill's report, and its exit code is the drill's. Every machine writes
its logs, and samples its CPU, threads, network, disk and metrics each second for tenfold-timeline.py.
Nodes stop and delete their data once the coordinator is done.
"""

import argparse
import contextlib
import http.client
import shlex
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from machine_sampler import sampling

VOTERS = 5
CLIENT_PORT, PEER_PORT, DRILL_PORT, DONE_PORT = 2379, 2380, 7400, 7401
FAULT_AT_S = 6
DONE_POLL_INTERVAL_S = 2
# Nodes stop this long after the blip, even if the coordinator has died.
LONGEST_RUN_S = 240


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--hosts", nargs="+", required=True, help="every machine's name or IPv4 address")
    add("--index", type=int, required=True, help="this machine's place in --hosts, from 0")
    add("--blip-at", type=int, required=True, help="Unix time; allow 150 s for 400,000 with 2 GB")
    add("--instances", type=int, default=400_000)
    add("--replicas", type=int, default=80)
    add("--generators", type=int, default=2, help="processes on each generators' machine")
    add("--failover", action="store_true", help="kill the leader and a fifth of the replicas")
    add("--tidewater", default="target/release/tidewater")
    add("--data", type=Path, required=True, help="an existing folder for the node's data")
    add("--out", type=Path, required=True, help="a folder for logs, metrics and the report")
    add("--serve-flags", type=shlex.split, default=[], help="as in --serve-flags='--flag value'")
    add("--drill-flags", type=shlex.split, default=[], help="likewise, for the fleet and timing")
    args = parser.parse_args()
    if args.replicas < 1 or len(args.hosts) < VOTERS + args.replicas + 2:
        parser.error("--hosts must list five voters, the replicas, and at least two more machines")
    if not 0 <= args.index < len(args.hosts):
        parser.error("--index is not a place in --hosts")
    if args.blip_at <= time.time():
        parser.error("--blip-at has passed")
    args.voter_hosts = args.hosts[:VOTERS]
    args.replica_hosts = args.hosts[VOTERS : VOTERS + args.replicas]
    args.coordinator_host, *args.generator_hosts = args.hosts[VOTERS + args.replicas :]
    return args


def url(host: str, port: int) -> str:
    return f"http://{socket.gethostbyname(host)}:{port}"


def urls(hosts: list[str], port: int) -> str:
    return ",".join(url(host, port) for host in hosts)


@contextlib.contextmanager
def running(command: list[str], log: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("wb") as file, subprocess.Popen(command, stdout=file, stderr=file) as process:
        try:
            yield process
        finally:
            process.kill()


def fetch(host: str, path: str) -> str | None:
    """Returns a page of a node's client port, or None if it gives none within a second."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url(host, CLIENT_PORT) + path, timeout=1) as response:
            return str(response.read().decode())
    except (OSError, http.client.HTTPException):
        return None


def read_metrics(host: str) -> dict[str, float]:
    """Returns a node's series, without histogram buckets and labelled series that are zero."""
    metrics: dict[str, float] = {}
    for line in (fetch(host, "/metrics") or "").splitlines():
        series, _, value = line.rpartition(" ")
        if not series or series.startswith("#") or "_bucket{" in series:
            continue
        if float(value) or "{" not in series:
            metrics[series] = round(float(value), 4)
    return metrics


def is_coordinator_done(args: argparse.Namespace) -> bool:
    try:
        socket.create_connection((args.coordinator_host, DONE_PORT), timeout=0.5).close()
    except OSError:
        return False
    return True


def serve_command(args: argparse.Namespace, data: str) -> list[str]:
    host = args.hosts[args.index]
    command = [args.tidewater, "serve", f"--name=n{args.index}", f"--data-dir={data}"]
    for flag in "listen-client-urls", "advertise-client-urls":
        command.append(f"--{flag}={url(host, CLIENT_PORT)}")
    for flag in "listen-peer-urls", "initial-advertise-peer-urls":
        command.append(f"--{flag}={url(host, PEER_PORT)}")
    if args.index < VOTERS:
        members = (f"n{at}={url(voter, PEER_PORT)}" for at, voter in enumerate(args.voter_hosts))
        command += [f"--initial-cluster={','.join(members)}", "--initial-cluster-state=new"]
    else:
        command.append(f"--replica-of={urls(args.voter_hosts, PEER_PORT)}")
    return [*command, "--allow-unauthenticated", *args.serve_flags]


def samples_path(args: argparse.Namespace, role: str) -> Path:
    return Path(args.out, f"{role}-{args.index}.jsonl.gz")


def run_node(args: argparse.Namespace) -> int:
    role = "voter" if args.index < VOTERS else "replica"
    is_doomed = role == "replica" and args.index % 5 == 0
    killed = threading.Event()

    def read_metrics_and_note_leader() -> dict[str, float]:
        nonlocal is_doomed
        metrics = read_metrics(args.hosts[args.index])
        # A sample from around the fault could already show the leader's successor.
        if role == "voter" and metrics and time.time() < args.blip_at + FAULT_AT_S - 0.5:
            is_doomed = metrics["etcd_server_is_leader"] == 1
        return metrics

    with (
        tempfile.TemporaryDirectory(dir=args.data) as data,
        running(serve_command(args, data), args.out / f"n{args.index}.log") as node,
        sampling(
            samples_path(args, role),
            args.blip_at,
            [node.pid],
            args.data,
            read_metrics_and_note_leader,
        ),
    ):

        def inject_fault() -> None:
            if args.failover and is_doomed:
                print(f"killing this {role} at {time.time() - args.blip_at:.2f} s, as planned")
                killed.set()
                node.kill()

        fault = threading.Timer(args.blip_at + FAULT_AT_S - time.time(), inject_fault)
        fault.daemon = True
        fault.start()
        while not killed.wait(DONE_POLL_INTERVAL_S):
            if node.poll() is not None and not killed.is_set():
                print(f"the node stopped by itself, with code {node.returncode}", file=sys.stderr)
                return 1
            if is_coordinator_done(args) or time.time() > args.blip_at + LONGEST_RUN_S:
                break
    return 0


def drill_command(args: argparse.Namespace, endpoints: list[str]) -> list[str]:
    return [
        *(args.tidewater, "drill", "failover" if args.failover else "blip"),
        f"--instances={args.instances}",
        f"--blip-at={args.blip_at}",
        f"--fault-at={FAULT_AT_S}",
        f"--endpoints={urls(endpoints, CLIENT_PORT)}",
        *args.drill_flags,
    ]


def run_coordinator(args: argparse.Namespace) -> int:
    command = [
        *drill_command(args, args.voter_hosts),
        f"--listen={socket.gethostbyname(args.coordinator_host)}:{DRILL_PORT}",
        f"--generators={args.generators * len(args.generator_hosts)}",
        f"--json={args.out / 'report.json'}",
        "--prefix=/tenfold/",
        "--keep-data",
    ]
    with (
        running(command, args.out / "report.txt") as drill,
        sampling(samples_path(args, "coordinator"), args.blip_at, [drill.pid], args.data),
    ):
        code = drill.wait()
    print((args.out / "report.txt").read_text())
    with socket.create_server((args.coordinator_host, DONE_PORT), backlog=len(args.hosts)):
        time.sleep(3 * DONE_POLL_INTERVAL_S)
    return code


def run_generators(args: argparse.Namespace) -> int:
    first = (args.index - VOTERS - args.replicas - 1) * args.generators + 1
    parts = args.generators * len(args.generator_hosts)
    command = drill_command(args, args.replica_hosts)
    command.append(f"--join={args.coordinator_host}:{DRILL_PORT}")
    with contextlib.ExitStack() as stack:
        generators = [
            stack.enter_context(
                running([*command, f"--part={part}/{parts}"], args.out / f"generator{part}.log")
            )
            for part in range(first, first + args.generators)
        ]
        pids = [generator.pid for generator in generators]
        with sampling(samples_path(args, "generators"), args.blip_at, pids, args.data):
            codes = [generator.wait() for generator in generators]
    return int(any(codes))


def main() -> int:
    args = parse_arguments()
    args.out.mkdir(parents=True, exist_ok=True)
    if args.index < VOTERS + args.replicas:
        return run_node(args)
    # A replica that joined after the data was loaded would need a snapshot of it.
    for host in args.replica_hosts:
        while fetch(host, "/readyz") is None:
            if time.time() > args.blip_at:
                sys.exit(f"the replica on {host} did not become ready")
            time.sleep(0.5)
    return run_coordinator(args) if args.index == VOTERS + args.replicas else run_generators(args)


if __name__ == "__main__":
    sys.exit(main())

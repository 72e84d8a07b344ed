#!/usr/bin/env python3
"""Plays one machine's part in a blip of a large fleet behind replicas.

Run it on every machine at once, with the same arguments but for --index. In the order of --hosts,
the machines are five voters, the replicas, one coordinator, and then the generators' machines.
Their clocks must agree within about 0.1 s, and their network must be private: nothing authenticates.

The blip comes once the first fleet is up. The coordinator writes the drill's report, and its exit
code is the drill's. Meanwhile it prints how much CPU the hosts withhold from each role's machines.
Every machine samples its CPU, threads, network, disk and metrics each second for
tenfold-timeline.py, and keeps the two ends of its logs. Nodes stop and delete their data once the
coordinator is done.
"""

import argparse
import contextlib
import gzip
import json
import re
import shlex
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from machine_sampler import sampling
from node_pages import fetch, parse_metrics
from run_progress import REPORT_INTERVAL_S, Announcer, follow

VOTERS = 5
CLIENT_PORT, PEER_PORT, METRICS_PORT, DRILL_PORT = 2379, 2380, 2381, 7400
FAULT_AT_S = 6
REPLICAS_READY_WITHIN_S = 120
# Nodes stop after this long, even if they never hear from the coordinator.
LONGEST_RUN_S = 900
# So much is kept of each end of a log.
LOG_END_BYTES = 128 << 10
SAMPLED_SERIES = re.compile(r"tidewater_|etcd_server_is_leader|process_resident")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--hosts", nargs="+", required=True, help="every machine's name or IPv4 address")
    add(
        "--index",
        type=int,
        required=True,
        help="this machine's place in --hosts, from 0",
    )
    add("--instances", type=int, default=400_000)
    add("--replicas", type=int, default=80)
    add("--edges", action="store_true", help="run the replicas' machines as edges")
    add(
        "--generators",
        type=int,
        default=2,
        help="processes on each generators' machine",
    )
    add(
        "--failover",
        action="store_true",
        help="kill the leader and a fifth of the replicas",
    )
    add("--tidewater", default="target/release/tidewater")
    add("--server", help="another build for the nodes; the drill is still --tidewater's")
    add(
        "--data",
        type=Path,
        required=True,
        help="an existing folder for the node's data",
    )
    add(
        "--out",
        type=Path,
        required=True,
        help="a folder for logs, metrics and the report",
    )
    add(
        "--serve-flags",
        type=shlex.split,
        default=[],
        help="as in --serve-flags='--flag value'",
    )
    add(
        "--drill-flags",
        type=shlex.split,
        default=[],
        help="likewise, for the fleet and timing",
    )
    args = parser.parse_args()
    if args.replicas < 1 or len(args.hosts) < VOTERS + args.replicas + 2:
        parser.error("--hosts must list five voters, the replicas, and at least two more machines")
    if not 0 <= args.index < len(args.hosts):
        parser.error("--index is not a place in --hosts")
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
    """Runs `command` during the block, and then replaces its log with the gzipped two ends."""
    with (
        log.open("wb") as file,
        subprocess.Popen(command, stdout=file, stderr=file) as process,
    ):
        try:
            yield process
        finally:
            process.kill()
    text = log.read_bytes()
    if len(text) > 2 * LOG_END_BYTES:
        text = text[:LOG_END_BYTES] + b"\n[...]\n" + text[-LOG_END_BYTES:]
    log.with_suffix(".log.gz").write_bytes(gzip.compress(text))
    log.unlink()


def update_metrics(host: str, metrics: dict[str, float]) -> None:
    """Reads a node's series, without histogram buckets and labelled series that were always zero."""
    for series, value in parse_metrics(fetch(url(host, METRICS_PORT) + "/metrics") or "").items():
        if SAMPLED_SERIES.match(series) and (value or "{" not in series or series in metrics):
            metrics[series] = round(value, 3)


def serve_command(args: argparse.Namespace, data: str) -> list[str]:
    host = args.hosts[args.index]
    command = [args.server or args.tidewater, "serve", f"--name=n{args.index}"]
    for flag in "listen-client-urls", "advertise-client-urls":
        command.append(f"--{flag}={url(host, CLIENT_PORT)}")
    # On the client port, a sample would wait in line with the fleet.
    command.append(f"--listen-metrics-urls={url(host, METRICS_PORT)}")
    if args.edges and args.index >= VOTERS:
        command.append(f"--edge-of={urls(args.voter_hosts, PEER_PORT)}")
        return [*command, "--allow-unauthenticated", *args.serve_flags]
    command.append(f"--data-dir={data}")
    for flag in "listen-peer-urls", "initial-advertise-peer-urls":
        command.append(f"--{flag}={url(host, PEER_PORT)}")
    if args.index < VOTERS:
        members = (f"n{at}={url(voter, PEER_PORT)}" for at, voter in enumerate(args.voter_hosts))
        command += [
            f"--initial-cluster={','.join(members)}",
            "--initial-cluster-state=new",
        ]
    else:
        command.append(f"--replica-of={urls(args.voter_hosts, PEER_PORT)}")
    return [*command, "--allow-unauthenticated", *args.serve_flags]


def samples_path(args: argparse.Namespace, role: str) -> Path:
    return Path(args.out, f"{role}-{args.index}.jsonl.gz")


def run_node(args: argparse.Namespace) -> int:
    role = "voter" if args.index < VOTERS else "replica"
    is_doomed = role == "replica" and args.index % 5 == 0
    killed = threading.Event()
    fault_at = float("inf")
    metrics: dict[str, float] = {}

    def read_metrics_and_note_leader() -> dict[str, float]:
        nonlocal is_doomed
        update_metrics(args.hosts[args.index], metrics)
        # A sample from around the fault could already show the leader's successor.
        if role == "voter" and time.time() < fault_at - 0.5:
            is_doomed = metrics.get("etcd_server_is_leader") == 1
        return metrics

    with (
        tempfile.TemporaryDirectory(dir=args.data) as data,
        running(serve_command(args, data), args.out / f"n{args.index}.log") as node,
        sampling(
            samples_path(args, role),
            [node.pid],
            args.data,
            read_metrics_and_note_leader,
        ),
    ):

        def inject_fault(blip_at: float) -> None:
            if args.failover and is_doomed:
                print(f"killing this {role} at {time.time() - blip_at:.2f} s, as planned")
                killed.set()
                node.kill()

        def plan_fault(blip_at: float) -> None:
            nonlocal fault_at
            fault_at = blip_at + FAULT_AT_S
            fault = threading.Timer(fault_at - time.time(), inject_fault, [blip_at])
            fault.daemon = True
            fault.start()

        is_over = follow(args.coordinator_host, role, plan_fault)
        deadline = time.monotonic() + LONGEST_RUN_S
        while node.poll() is None and time.monotonic() < deadline:
            if is_over.wait(1):
                return 0
        if not killed.is_set():
            print(
                f"the run did not end; the node's exit code is {node.poll()}",
                file=sys.stderr,
            )
    return int(not killed.is_set())


def wait_for_replicas(args: argparse.Namespace) -> None:
    deadline = time.monotonic() + REPLICAS_READY_WITHIN_S
    for host in args.replica_hosts:
        while fetch(url(host, CLIENT_PORT) + "/readyz") is None:
            if time.monotonic() > deadline:
                sys.exit(f"the replica on {host} did not become ready")
            time.sleep(0.5)


def drill_command(args: argparse.Namespace, endpoints: list[str]) -> list[str]:
    return [
        *(args.tidewater, "drill", "failover" if args.failover else "blip"),
        f"--instances={args.instances}",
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
    announcer, is_reporting = Announcer(), threading.Event()
    times: dict[str, float] = {}

    def print_steal() -> None:
        while not is_reporting.wait(2 * REPORT_INTERVAL_S):
            print(announcer.describe_steal(), flush=True)

    def note_time(name: str, unix_time: float) -> None:
        times[name] = unix_time
        (args.out / "times.json").write_text(json.dumps(times))

    with announcer.listening(args.coordinator_host, len(args.hosts)):
        threading.Thread(target=print_steal, daemon=True).start()
        # A replica that joined after the data was loaded would need a snapshot of it.
        wait_for_replicas(args)
        with (
            subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as drill,
            sampling(samples_path(args, "coordinator"), [drill.pid], args.data),
            (args.out / "report.txt").open("w", buffering=1) as report,
        ):
            for line in drill.stdout or []:
                if due := re.search(r"is due at Unix time ([0-9.]+)", line):
                    announcer.announce_blip(float(due[1]))
                    note_time("blip", float(due[1]))
                elif re.search(r"\] starting \d+ instances", line):
                    note_time("first_fleet", time.time())
                elif line.endswith("] checking\n"):
                    is_reporting.set()
                report.write(line)
                print(line, end="", flush=True)
    return drill.returncode


def run_generators(args: argparse.Namespace) -> int:
    first = (args.index - VOTERS - args.replicas - 1) * args.generators + 1
    parts = args.generators * len(args.generator_hosts)
    command = drill_command(args, args.replica_hosts)
    command.append(f"--join={args.coordinator_host}:{DRILL_PORT}")
    follow(args.coordinator_host, "generators", on_blip=lambda _: None)
    with contextlib.ExitStack() as stack:
        generators = [
            stack.enter_context(
                running(
                    [*command, f"--part={part}/{parts}"],
                    args.out / f"generator{part}.log",
                )
            )
            for part in range(first, first + args.generators)
        ]
        pids = [generator.pid for generator in generators]
        with sampling(samples_path(args, "generators"), pids, args.data):
            codes = [generator.wait() for generator in generators]
    return int(any(codes))


def main() -> int:
    args = parse_arguments()
    args.out.mkdir(parents=True, exist_ok=True)
    if args.index < VOTERS + args.replicas:
        return run_node(args)
    return run_coordinator(args) if args.index == VOTERS + args.replicas else run_generators(args)


if __name__ == "__main__":
    sys.exit(main())

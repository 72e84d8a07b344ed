#!/usr/bin/env python3
"""Plays a blip of real Go clients on five local voters, with a fault at its peak.

It prints gofleet's report and then one summary line, and exits with 1 if a check failed.
Flags after `--` go to `gofleet play`, such as `-- -module`. See docs/internals/testing.md.
"""

import argparse
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

VOTERS = range(5)
FAULTS = ["none", "kill-leader", "silent-leader", "silent-follower", "silent-two"]
POWER_CUTS = ["power-cut", "power-cut-dark"]
OUTAGE_SECONDS = 2
# This variable is set once the script runs in a network namespace of its own.
ISOLATED = "BENCH_FAULT_ISOLATED"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("fault", choices=FAULTS + POWER_CUTS)
    add(
        "--silence",
        choices=["freeze", "freeze-all", "drop"],
        default="freeze",
        help="stop the node's process, stop its guard too, or drop all of its packets",
    )
    add("--server", default="target/release/tidewater serve", help="the command for a node")
    add("--gofleet", default="target/gofleet", help="the gofleet binary")
    add("--instances", type=int, default=10_000, help="size of the fleet")
    add("--data-keys", type=int, default=100_000, help="keys of 1 KiB to load first")
    add("--ramp", type=float, default=15, help="seconds over which a fleet starts")
    add("--fault-at", type=float, default=6, help="seconds from the blip to the fault")
    add("--fault-for", type=float, default=11, help="seconds for which a node is silent")
    add("--node-cores", default="0-1/2-3/4-5/6-7/8-9", help="CPU lists, given to nodes in turn")
    add("--fleet-cores", default="10-31", help="CPU list for the fleet")
    add("--subnet", default="127.68.0", help="nodes listen on SUBNET.1 to SUBNET.5")
    add("--port", type=int, default=15100, help="the client port; peers use the next")
    add("--logs", type=Path, help="a folder in which to keep the logs and records")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:split])
    options.play_flags = sys.argv[split + 1 :]
    options.namespaces = options.silence == "drop" or options.fault == "power-cut-dark"
    if options.namespaces:
        options.subnet = "10.68.0"
    return options


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def kill_group(process: subprocess.Popen[bytes]) -> None:
    if process.returncode is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Bench:
    """The processes and files of one run. They all end with `cleanup`."""

    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        self.options, self.cleanup = options, cleanup
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.logs: Path = options.logs or self.folder
        self.logs.mkdir(parents=True, exist_ok=True)
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        # For each node, the words that run a command in its network namespace.
        self.enter: dict[int, list[str]] = {node: [] for node in VOTERS}

    def spawn(self, command: list[str], **streams: Any) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, start_new_session=True, **streams)
        self.cleanup.callback(kill_group, process)
        return process

    def host(self, node: int) -> str:
        return f"{self.options.subnet}.{node + 1}"

    def url(self, node: int, peer: bool = False) -> str:
        return f"http://{self.host(node)}:{self.options.port + peer}"

    def build_network(self) -> None:
        """Gives each node a network namespace, and joins them to the fleet's by a bridge.

        Neighbour entries are permanent, so a failed ARP query never tells anyone that a node is
        gone. That is the worst case, as behind a router that sends no ICMP.
        """
        # Linux tries all even ports before any odd one. The default range has 14,116 of them, which
        # two fleets from one address use up, and each further connect then costs 3 ms of CPU.
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("1024 65535")
        macs = [f"02:00:00:00:00:{node + 1:02x}" for node in VOTERS]
        neighbours = [f"neigh add {self.host(n)} lladdr {macs[n]} dev lan" for n in VOTERS]
        raise_links = ["link set lo up", "link set lan up", *neighbours]
        address = f"addr add {self.options.subnet}.254/24 dev lan"
        ip([], "link add lan address 02:00:00:00:00:fe type bridge", address, *raise_links)
        for node in VOTERS:
            hold = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
            holder = self.spawn(hold, stdout=subprocess.PIPE)
            assert holder.stdout
            holder.stdout.readline()
            self.enter[node] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
            far_end = f"name lan address {macs[node]} netns {holder.pid}"
            ip([], f"link add port{node} up master lan type veth peer {far_end}")
            ip(self.enter[node], f"addr add {self.host(node)}/24 dev lan", *raise_links)

    def start_node(self, node: int) -> None:
        cores = self.options.node_cores.split("/")
        members = ",".join(f"n{n}={self.url(n, peer=True)}" for n in VOTERS)
        command = [*self.enter[node], "taskset", "-c", cores[node % len(cores)]]
        command += [*shlex.split(self.options.server), f"--name=n{node}"]
        command += [f"--data-dir={self.folder}/n{node}", f"--initial-cluster={members}"]
        command += ["--initial-cluster-state=new", f"--listen-client-urls={self.url(node)}"]
        command += [f"--listen-peer-urls={self.url(node, peer=True)}"]
        command += ["--allow-unauthenticated"] * self.options.namespaces
        (self.folder / "run").mkdir(mode=0o700, exist_ok=True)
        env = {**os.environ, "ETCD_RUNTIME_DIR": str(self.folder / "run")}
        with open(self.logs / f"n{node}.log", "a") as log:
            self.nodes[node] = self.spawn(command, stdout=log, stderr=log, env=env)

    def call(self, node: int, path: str, body: object) -> Any:
        """Repeats a call to the JSON gateway until it succeeds."""
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline and self.nodes[node].poll() is None:
            connection = HTTPConnection(self.host(node), self.options.port, timeout=5)
            with closing(connection), suppress(OSError, HTTPException):
                connection.request("POST", path, json.dumps(body))
                if (response := connection.getresponse()).status == 200:
                    return json.load(response)
            time.sleep(0.05)
        sys.exit(f"n{node} does not serve:\n{(self.logs / f'n{node}.log').read_text()[-2000:]}")

    def leader(self) -> int:
        for node in VOTERS:
            status = self.call(node, "/v3/maintenance/status", {})
            if status.get("leader") == status["header"]["member_id"]:
                return node
        sys.exit("there is no leader before the fault")

    def set_silent(self, node: int, silent: bool) -> None:
        if self.options.namespaces:
            ip([], f"link set port{node} {'nomaster' if silent else 'master lan'}")
        else:
            send = os.killpg if self.options.silence == "freeze-all" else os.kill
            send(self.nodes[node].pid, signal.SIGSTOP if silent else signal.SIGCONT)

    def gofleet(self, *words: str) -> list[str]:
        command = ["taskset", "-c", self.options.fleet_cores, self.options.gofleet, words[0]]
        return [*command, f"-endpoints={','.join(map(self.url, VOTERS))}", *words[1:]]

    def start_fleet(self, start: int, blip: float) -> dict[Path, subprocess.Popen[bytes]]:
        """Starts a share for each 1,000 instances, and returns them by their record's path."""
        options = self.options
        flags = [f"-instances={options.instances}", f"-ramp={options.ramp}s", "-give-up=40s"]
        flags += [f"-start={start}", f"-blip-after={blip - start}s"]
        flags += [f"-outage={OUTAGE_SECONDS}s"] * (options.fault in POWER_CUTS)
        count, shares = max(1, options.instances // 1000), {}
        for share in range(1, count + 1):
            command = self.gofleet("play", *flags, f"-share={share}/{count}", *options.play_flags)
            path, env = self.logs / f"share-{share}.json", {**os.environ, "GOMAXPROCS": "2"}
            with open(path, "w") as record:
                shares[path] = self.spawn(command, stdout=record, env=env)
        return shares

    def cut_power(self, blip: float) -> None:
        sleep_until(blip - 1)
        dark = self.leader() if self.options.fault == "power-cut-dark" else None
        sleep_until(blip)
        if dark is not None:
            self.set_silent(dark, True)
        for process in self.nodes.values():
            os.killpg(process.pid, signal.SIGKILL)
        for process in self.nodes.values():
            process.wait()
        # Without their restart notes, the nodes take it that their machines have rebooted.
        shutil.rmtree(self.folder / "run")
        sleep_until(blip + OUTAGE_SECONDS)
        for node in VOTERS:
            if node != dark:
                self.start_node(node)

    def fail_at_peak(self, blip: float) -> None:
        sleep_until(blip - 1)
        leader, fault = self.leader(), self.options.fault
        followers = [node for node in VOTERS if node != leader]
        others = {"none": [], "silent-follower": followers[:1], "silent-two": followers[:2]}
        victims = others.get(fault, [leader])
        sleep_until(blip + self.options.fault_at)
        print(f"At Unix time {time.time():.3f}, n{leader} leads and nodes {victims} fail")
        if fault == "kill-leader":
            self.nodes[leader].kill()
            return
        for node in victims:
            self.set_silent(node, True)
        time.sleep(self.options.fault_for)
        for node in victims:
            self.set_silent(node, False)

    def run(self) -> int:
        if self.options.namespaces:
            self.build_network()
        for node in VOTERS:
            self.start_node(node)
        for node in VOTERS:
            self.call(node, "/v3/kv/range", {"key": "AA=="})
        subprocess.run(self.gofleet("load", f"-data-keys={self.options.data_keys}"), check=True)
        start = int(time.time()) + 3
        blip = start + self.options.ramp + 5
        shares = self.start_fleet(start, blip)
        (self.cut_power if self.options.fault in POWER_CUTS else self.fail_at_peak)(blip)
        for share in shares.values():
            share.wait()
        command = [self.options.gofleet, "report"]
        command += ["-allow-election"] * ("leader" in self.options.fault) + list(shares)
        report = subprocess.run(command, capture_output=True, text=True, check=False)
        print(report.stdout + report.stderr, end="")
        print(summary(self.options, report.stdout, passed=report.returncode == 0))
        return report.returncode


def ip(enter: list[str], *commands: str) -> None:
    subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def summary(options: argparse.Namespace, report: str, passed: bool) -> str:
    def figure(pattern: str) -> str:
        found = re.search(pattern, report.partition("After the blip")[2])
        return found[1] if found else "?"

    name = [options.fault, *[options.silence] * ("silent" in options.fault), *options.play_flags]
    figures = {
        "ready_p50_ms": figure(r"Ready .*p50 ([\d.]+)"),
        "ready_p99_ms": figure(r"Ready .*p99 ([\d.]+)"),
        "ready_max_ms": figure(r"Ready .*max ([\d.]+)"),
        "lag_s": figure(r"Leaders .*lag (-?[\d.]+)"),
        "sessions_lost": figure(r"Sessions lost +(\d+)"),
    }
    listed = " ".join(f"{key}={value}" for key, value in figures.items())
    return f"SUMMARY {' '.join(name)}: {listed} {'PASS' if passed else 'FAIL'}"


def main() -> int:
    options = parse_options()
    if options.namespaces and ISOLATED not in os.environ:
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvpe(command[0], command, {**os.environ, ISOLATED: "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with ExitStack() as cleanup:
        return Bench(options, cleanup).run()


if __name__ == "__main__":
    sys.exit(main())

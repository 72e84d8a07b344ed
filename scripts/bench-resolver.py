#!/usr/bin/env python3
"""Measures a resolver that follows 40,000 instances: queries, memory, start time and lag.

Usage: bench-resolver.py TIDEWATER RESOLVER_CORES [blip [DRILL_FLAG...]]

For example, `target/release/tidewater 2,3`. It needs dnsperf, and also measures CoreDNS's etcd
plugin if `coredns` is on the PATH. With `blip` it measures only the lag and memory, during the
drill's blip. The store and the load run on the cores that this script is given.
"""

import base64
import json
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from drill_cluster import running_drill

SERVICES, INSTANCES = 800, 50


def call(address: str, path: str, body: object = None) -> Any:
    connection = HTTPConnection(address.removeprefix("http://"))
    connection.request("POST" if body else "GET", path, json.dumps(body) if body else None)
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return json.load(response)


def put_all(store: str, values: dict[str, str]) -> None:
    def encode(text: str) -> str:
        return base64.b64encode(text.encode()).decode()

    puts = [{"key": encode(key), "value": encode(value)} for key, value in values.items()]
    call(store, "/v3/kv/txn", {"success": [{"request_put": put} for put in puts]})


def addresses_of(service: int) -> list[str]:
    return [f"127.{1 + service // 250}.{service % 250}.{1 + n}" for n in range(INSTANCES)]


def register(store: str, service: int, port: int) -> None:
    """Writes the listings and records of all of a service's instances in one transaction."""
    values = {}
    for instance, address in enumerate(addresses_of(service)):
        record = {"address": address, "port": port, "site": "east", "tags": ["v2", "blue"]}
        values[f"/services/s{service}/host-{instance}"] = f"{address}:{port}"
        values[f"/instances/s{service}/host-{instance}"] = json.dumps(record)
    put_all(store, values)


@contextmanager
def running(command: list[str]) -> Iterator[tuple[int, Any]]:
    """Gives the process's id and its first line of JSON."""
    with subprocess.Popen([*command, "--json"], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            yield process.pid, json.loads(process.stdout.readline())
        finally:
            process.terminate()


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / 100


def measure_queries(pid: int, dns: str, kind: str, rounds: int) -> None:
    host, port = dns.split(":")
    queries = "".join(f"s{n}.service.tidewater.internal {kind}\n" for n in range(SERVICES))
    before = cpu_seconds(pid)
    command = ["dnsperf", "-s", host, "-p", port, "-e", "-q", "40", "-b", "4096"]
    output = subprocess.check_output(command, input=queries * rounds, text=True)
    for line in output.splitlines():
        if any(word in line for word in ["per second", "lost", "codes", "packet size"]):
            print(kind, " ".join(line.split()))
    print(f"{kind} CPU: {(cpu_seconds(pid) - before) / (SERVICES * rounds) * 1e6:.1f} µs a query")


def measure_coredns(store: str, cores: str, folder: str) -> None:
    for service in range(SERVICES):
        prefix = f"/skydns/internal/tidewater/service/s{service}"
        hosts = [json.dumps({"host": host, "port": 8080}) for host in addresses_of(service)]
        put_all(store, {f"{prefix}/host-{n}": host for n, host in enumerate(hosts)})
    # Its cache keeps an answer for 1 s, so changes show later than they do in the resolver.
    for cache, rounds in [("", 10), ("cache 1", 100)]:
        print("CoreDNS", cache)
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        plugins = f"bind 127.0.0.1\n{cache}\netcd {{\nendpoint {store}\n}}"
        Path(folder, "Corefile").write_text(f"tidewater.internal:{port} {{\n{plugins}\n}}\n")
        command = ["taskset", "-c", cores, "coredns"]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout and process.stdout.readline()
                measure_queries(process.pid, f"127.0.0.1:{port}", "A", rounds)
            finally:
                process.terminate()


def print_peak_memory(pid: int) -> None:
    peak_kib = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
    print(f"peak memory: {int(peak_kib) >> 10} MiB")


def measure_lag(store: str, http: str, seconds: float) -> None:
    """Moves every instance to another port, evenly over `seconds`. Each service is timed from when
    its write was due until a waiting client has the new list."""
    start = time.monotonic()

    def lag_ms(service: int) -> float:
        due, path = start + seconds * service / SERVICES, f"/v1/services/s{service}"
        version = call(http, path)["version"]
        time.sleep(max(0, due - time.monotonic()))
        register(store, service, 9090)
        assert call(http, f"{path}?version={version}")["version"] != version
        return (time.monotonic() - due) * 1000

    with ThreadPoolExecutor(16) as threads:
        lags = sorted(threads.map(lag_ms, range(SERVICES)))
    print(f"lag: p50 {lags[SERVICES // 2]:.0f} ms, p99 {lags[SERVICES * 99 // 100]:.0f} ms")


def resolver_command(binary: str, cores: str, endpoints: str, folder: str) -> list[str]:
    command = ["taskset", "-c", cores, binary, "resolver", f"--endpoints={endpoints}"]
    return [*command, "--dns=127.0.0.1:0", "--http=127.0.0.1:0", f"--state-file={folder}/state"]


def measure_in_blip(binary: str, cores: str, flags: list[str]) -> None:
    """The drill's values are no addresses, so 40,000 valid instances change beside its own."""
    with (
        tempfile.TemporaryDirectory() as folder,
        running_drill(binary, ["blip", *flags]) as (drill, endpoints),
    ):
        assert drill.stdout
        next(line for line in drill.stdout if "instances over" in line)
        store = endpoints.split(",")[0]
        for service in range(SERVICES):
            register(store, service, 8080)
        with running(resolver_command(binary, cores, endpoints, folder)) as (pid, listeners):
            call(listeners["http"], "/v1/services/s0?wait=60s")
            next(line for line in drill.stdout if "blip begins" in line)
            measure_lag(store, listeners["http"], seconds=25)
            print_peak_memory(pid)
        print(*(line for line in drill.stdout if "ready p99  " in line), end="")


def main(binary: str, cores: str) -> None:
    dev = [binary, "dev", "--nodes=1", "--port=0"]
    with tempfile.TemporaryDirectory() as folder, running(dev) as (_, cluster):
        store = cluster["endpoints"][0]
        for service in range(SERVICES):
            register(store, service, 8080)
        resolver = resolver_command(binary, cores, store, folder)
        with running(resolver) as (pid, listeners):
            call(listeners["http"], "/v1/services/s0?wait=60s")
            for kind in ["A", "SRV"]:
                measure_queries(pid, listeners["dns"], kind, rounds=500)
            measure_lag(store, listeners["http"], seconds=10)
            assert len(call(listeners["http"], "/v1/prometheus")) == SERVICES * INSTANCES
            print_peak_memory(pid)
        for _ in range(3):
            began = time.monotonic()
            with running(resolver) as (_, listeners):
                assert len(call(listeners["http"], "/v1/services/s0")["instances"]) == INSTANCES
                print(f"start from the file: {time.monotonic() - began:.2f} s")
        if shutil.which("coredns"):
            measure_coredns(store, cores, folder)


if __name__ == "__main__":
    if sys.argv[3:4] == ["blip"]:
        measure_in_blip(sys.argv[1], sys.argv[2], sys.argv[4:])
    elif len(sys.argv) == 3:
        main(sys.argv[1], sys.argv[2])
    else:
        sys.exit(__doc__)

#!/usr/bin/env python3
"""Measures a resolver that follows 40,000 instances: queries, memory, start time and lag.

Usage: bench-resolver.py TIDEWATER RESOLVER_CORES, such as `target/release/tidewater 2,3`.
It needs dnsperf. The store and the load run on the cores that this script is given.
"""

import base64
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

SERVICES, INSTANCES = 800, 50


def call(address: str, path: str, body: object = None) -> Any:
    connection = HTTPConnection(address.removeprefix("http://"))
    connection.request("POST" if body else "GET", path, json.dumps(body) if body else None)
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return json.load(response)


def register(store: str, service: int, port: int) -> None:
    """Writes the listings and records of all of a service's instances in one transaction."""
    puts = []
    for instance in range(INSTANCES):
        address = f"127.{1 + service // 250}.{service % 250}.{1 + instance}"
        record = {"address": address, "port": port, "site": "east", "tags": ["v2", "blue"]}
        for root, value in [("services", f"{address}:{port}"), ("instances", json.dumps(record))]:
            put = {"key": f"/{root}/s{service}/host-{instance}", "value": value}
            put = {name: base64.b64encode(text.encode()).decode() for name, text in put.items()}
            puts.append({"request_put": put})
    call(store, "/v3/kv/txn", {"success": puts})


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


def measure_queries(pid: int, dns: str, kind: str) -> None:
    host, port = dns.split(":")
    queries = "".join(f"s{n}.service.tidewater.internal {kind}\n" for n in range(SERVICES))
    before = cpu_seconds(pid)
    command = ["dnsperf", "-s", host, "-p", port, "-e", "-q", "40", "-b", "4096"]
    output = subprocess.check_output(command, input=queries * 500, text=True)
    for line in output.splitlines():
        if any(word in line for word in ["per second", "lost", "codes", "packet size"]):
            print(kind, " ".join(line.split()))
    print(f"{kind} CPU: {(cpu_seconds(pid) - before) / (SERVICES * 500) * 1e6:.1f} µs a query")


def measure_lag(store: str, http: str) -> None:
    """Moves every instance to another port, and times each service from its write to its answer."""
    lags = []
    for service in range(SERVICES):
        path = f"/v1/services/s{service}"
        version, began = call(http, path)["version"], time.monotonic()
        register(store, service, 9090)
        call(http, f"{path}?version={version}")
        lags.append((time.monotonic() - began) * 1000)
    lags.sort()
    print(f"lag: p50 {lags[SERVICES // 2]:.0f} ms, p99 {lags[SERVICES * 99 // 100]:.0f} ms")


def main(binary: str, cores: str) -> None:
    dev = [binary, "dev", "--nodes=1", "--port=0"]
    with tempfile.TemporaryDirectory() as folder, running(dev) as (_, cluster):
        store = cluster["endpoints"][0]
        for service in range(SERVICES):
            register(store, service, 8080)
        resolver = ["taskset", "-c", cores, binary, "resolver", f"--endpoints={store}"]
        resolver += ["--dns=127.0.0.1:0", "--http=127.0.0.1:0", f"--state-file={folder}/state"]
        with running(resolver) as (pid, listeners):
            call(listeners["http"], "/v1/services/s0?wait=60s")
            for kind in ["A", "SRV"]:
                measure_queries(pid, listeners["dns"], kind)
            measure_lag(store, listeners["http"])
            assert len(call(listeners["http"], "/v1/prometheus")) == SERVICES * INSTANCES
            peak_kib = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
            print(f"peak memory: {int(peak_kib) >> 10} MiB")
        for _ in range(3):
            began = time.monotonic()
            with running(resolver) as (_, listeners):
                assert len(call(listeners["http"], "/v1/services/s0")["instances"]) == INSTANCES
                print(f"start from the file: {time.monotonic() - began:.2f} s")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[2])

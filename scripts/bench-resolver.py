#!/usr/bin/env python3
"""Measures a resolver that follows 40,000 instances: queries, memory, start time and lag.

Usage: bench-resolver.py TIDEWATER RESOLVER_CORES [consul | blip [DRILL_FLAG...]]

For example, `target/release/tidewater 2,3`. It needs dnsperf, and also measures CoreDNS's etcd
plugin if `coredns` is on the PATH. With `blip` it measures only the lag and memory, during the
drill's blip. With `consul` it times reads of Consul's API, and the waking of blocked queries. The
store and the load run on the cores that this script is given.
"""

import base64
import json
import resource
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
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


def register(store: str, service: int, port: int, name: str = "") -> None:
    """Writes the listings and records of 50 instances in one transaction."""
    name = f"{name}/{service}-" if name else f"s{service}/"
    values = {}
    for instance, address in enumerate(addresses_of(service)):
        record = {"address": address, "port": port, "site": "east", "tags": ["v2", "blue"]}
        values[f"/services/{name}host-{instance}"] = f"{address}:{port}"
        values[f"/instances/{name}host-{instance}"] = json.dumps(record)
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
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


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


def consul_get(connection: HTTPConnection, path: str) -> tuple[int, bytes]:
    connection.request("GET", f"/v1/{path}")
    return consul_answer(connection)


def consul_answer(connection: HTTPConnection) -> tuple[int, bytes]:
    response = connection.getresponse()
    body = response.read()
    assert response.status == 200, body
    return int(response.headers["X-Consul-Index"]), body


def measure_consul_read(pid: int, address: str, path: str) -> None:
    connection, times = HTTPConnection(address), []
    before = cpu_seconds(pid)
    for _ in range(50):
        began = time.monotonic()
        _, body = consul_get(connection, path)
        times.append(time.monotonic() - began)
    cpu_ms = (cpu_seconds(pid) - before) / len(times) * 1000
    median_ms = statistics.median(times) * 1000
    print(f"{path}: {len(body)} bytes, p50 {median_ms:.2f} ms, CPU {cpu_ms:.2f} ms")


def measure_consul_wake(pid: int, store: str, address: str, name: str, waiters: int) -> None:
    """Times from a write until one thread has read every answer. Other changes must wake no query."""
    with ExitStack() as stack:
        path, connections = f"health/service/{name}", []
        index, _ = consul_get(HTTPConnection(address), f"{path}?consistent")
        for _ in range(waiters):
            connections.append(HTTPConnection(address))
            stack.callback(connections[-1].close)
            connections[-1].request("GET", f"/v1/{path}?index={index}")
        time.sleep(1)
        before = cpu_seconds(pid)
        for port in range(1, 11):
            put_all(store, {"/services/other/1": f"127.0.0.1:{port}"})
            time.sleep(0.1)
        idle_ms = (cpu_seconds(pid) - before) * 100
        before, began = cpu_seconds(pid), time.monotonic()
        put_all(store, {f"/services/{name}/new": f"new-{index}.example:80"})
        for connection in connections:
            assert f"new-{index}".encode() in consul_answer(connection)[1]
        all_ms, cpu_ms = (time.monotonic() - began) * 1000, (cpu_seconds(pid) - before) * 1000
        print(f"{waiters} blocked on {name}: all woken in {all_ms:.0f} ms, CPU {cpu_ms:.0f} ms")
        print(f"  a change to another service: CPU {idle_ms:.1f} ms")


def measure_consul(binary: str, cores: str, services: int) -> None:
    """Every fortieth group of instances joins the service `large`."""
    print(f"{services * INSTANCES} instances")
    dev = [binary, "dev", "--nodes=1", "--port=0"]
    with tempfile.TemporaryDirectory() as folder, running(dev) as (_, cluster):
        store = cluster["endpoints"][0]
        for service in range(services):
            register(store, service, 8080, "large" if service % 40 == 1 else "")
        put_all(store, {"app/key": "value"})
        flags = ["--consul-http=127.0.0.1:0", "--consul-kv=app/"]
        with running([*resolver_command(binary, cores, store, folder), *flags]) as (pid, listeners):
            address = listeners["consul_http"]
            call(listeners["http"], "/v1/services/s0?wait=60s")
            paths = ["kv/app/key", "kv/app/key?consistent", "health/service/s0"]
            for path in [*paths, "health/service/large", "catalog/services", "health/state/any"]:
                measure_consul_read(pid, address, path)
            for name, waiters in [("s0", 1), ("s0", 4000), ("large", 1000)]:
                measure_consul_wake(pid, store, address, name, waiters)
            print_peak_memory(pid)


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
    elif sys.argv[3:] == ["consul"]:
        _, descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
        for size in [4, SERVICES]:
            measure_consul(sys.argv[1], sys.argv[2], size)
    elif len(sys.argv) == 3:
        main(sys.argv[1], sys.argv[2])
    else:
        sys.exit(__doc__)

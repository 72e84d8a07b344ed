#!/usr/bin/env python3
"""Times the commands and the client libraries on one node, and checks their answers.

Each size gets a new node. A library is driven through a *timer*: a program that takes an endpoint,
reads lines of `VERB KEY NUMBER`, and answers each with one number.

  put     Puts a value of NUMBER bytes, and answers 0
  get     Answers the value's length
  lock    Takes and releases a lock, and answers its token
  permit  Does the same with one of NUMBER permits of a semaphore
  hold    Takes NUMBER locks under KEY, releases them, and answers how many tokens differed
  join    Joins with NUMBER instances of the service KEY, stays, and answers 0
  view    Opens a view of a prefix, and answers how many keys it has
  follow  Reads that view at each change until it has NUMBER keys, closes it, and answers NUMBER
"""

import argparse
import base64
import http.client
import json
import os
import random
import re
import shlex
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

LIMIT_SECONDS = 120
MEBIBYTE = 1 << 20


def encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def expect(got: object, wanted: object) -> None:
    if got != wanted:
        raise RuntimeError(f"got {got!r:.200}, expected {wanted!r:.200}")


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + LIMIT_SECONDS
    while time.monotonic() < deadline:
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.002)
    raise TimeoutError


def request(address: str, path: str, body: object = None) -> Any:
    connection = http.client.HTTPConnection(address, timeout=LIMIT_SECONDS)
    try:
        if body is None:
            connection.request("GET", path)
        else:
            connection.request("POST", path, json.dumps(body).encode())
        reply = connection.getresponse()
        if reply.status != 200:
            raise OSError(f"{path}: {reply.read()!r}")
        return json.load(reply)
    finally:
        connection.close()


class Program:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin and process.stdout
        self.process, self.input, self.output = process, process.stdin, process.stdout

    def lines(self, count: int) -> list[str]:
        return [next(self.output).rstrip("\n") for _ in range(count)]

    def ask(self, verb: str, key: str, number: int = 0) -> int:
        print(verb, key, number, file=self.input, flush=True)
        return int(next(self.output))

    def cpu_millis(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) * 1000 / os.sysconf("SC_CLK_TCK")


class Bench:
    """A node with `size` data keys, a fifth as many instances, and a service for each ten."""

    def __init__(self, options: argparse.Namespace, size: int, folder: Path) -> None:
        self.options, self.size, self.folder = options, size, folder
        self.endpoint = self.free_address()
        self.environment = os.environ | {"TIDEWATER_ENDPOINTS": self.endpoint}
        self.figures: dict[str, float] = {}
        draw = random.Random(options.seed)

        def word(most_bytes: int) -> str:
            return draw.randbytes(draw.randint(8, most_bytes)).hex()

        self.data = {f"/data/{word(30)}": word(150) for _ in range(size)}
        self.services = sorted(word(12) for _ in range(size // 50))
        self.addresses = [f"127.1.{n >> 8 & 255}.{n & 255}:80" for n in range(size // 10)]

    def free_address(self) -> str:
        with socket.create_server((self.options.address, 0)) as listener:
            return f"{self.options.address}:{listener.getsockname()[1]}"

    @contextmanager
    def running(self, words: list[str], seconds: float = LIMIT_SECONDS) -> Iterator[Program]:
        pipe = subprocess.PIPE
        with (
            tempfile.TemporaryFile("w+") as log,
            subprocess.Popen(
                words,
                stdin=pipe,
                stdout=pipe,
                stderr=log,
                text=True,
                cwd=self.folder,
                env=self.environment,
            ) as process,
        ):
            watchdog = threading.Timer(seconds, process.kill)
            watchdog.start()
            try:
                yield Program(process)
            except Exception:
                log.seek(0)
                print(words, log.read()[-500:], file=sys.stderr)
                raise
            finally:
                watchdog.cancel()
                process.terminate()

    def words(self, command: str) -> list[str]:
        return [str(self.options.binary.resolve()), *shlex.split(command)]

    def run(self, command: str, given: str = "") -> list[str]:
        with self.running(self.words(command)) as program:
            output = program.process.communicate(given)[0]
            expect(program.process.returncode, 0)
        return output.splitlines()

    def call(self, path: str, **body: object) -> Any:
        return request(self.endpoint, f"/v3/{path}", body)

    def put_all(self, entries: dict[str, str], lease: str = "0") -> None:
        puts = [
            {"request_put": {"key": encode(key), "value": encode(value), "lease": lease}}
            for key, value in entries.items()
        ]
        for first in range(0, len(puts), 128):
            self.call("kv/txn", success=puts[first : first + 128])

    def count(self, prefix: str) -> int:
        end = encode(prefix + "\x7f")
        reply = self.call("kv/range", key=encode(prefix), range_end=end, count_only=True)
        return int(reply.get("count", 0))

    def fill(self) -> None:
        def start(service: str) -> None:
            lease = self.call("lease/grant", TTL=3600)["ID"]
            addresses = self.addresses if service == "wide" else self.addresses[:5]
            entries = {f"/services/{service}/{n:06}": value for n, value in enumerate(addresses)}
            self.put_all(entries | {f"/elections/{service}/{int(lease):x}": addresses[0]}, lease)

        self.put_all(self.data)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(start, [*self.services, "wide"]))

    def time(
        self,
        name: str,
        work: Callable[[], Any],
        is_right: Callable[[Any], object],
        turns: int = 3,
    ) -> None:
        """Records the median turn. Answers are checked outside the timed part."""
        millis = []
        for _ in range(turns):
            started = time.perf_counter()
            answer = work()
            millis.append((time.perf_counter() - started) * 1000)
            if not is_right(answer):
                raise RuntimeError(f"{name} gave a wrong answer: {answer!r:.400}")
        self.record(name, statistics.median(millis))

    def record(self, name: str, millis: float) -> None:
        self.figures[name] = millis
        print(f"{self.size}: {name}: {millis:.2f} ms", file=sys.stderr)

    def command(self, command: str, is_right: Callable[[list[str]], object]) -> None:
        self.time(command, lambda: self.run(command), is_right)

    def first_lines(self, command: str, count: int) -> list[str]:
        with self.running(self.words(command)) as program:
            return program.lines(count)

    @contextmanager
    def node(self, endpoint: str, peer: str, data: str) -> Iterator[None]:
        flags = f"--listen-client-urls http://{endpoint} --listen-peer-urls http://{peer}"
        with self.running(self.words(f"serve --data-dir {data} {flags}"), seconds=3600):
            wait_until(lambda: request(endpoint, "/v3/kv/range", {"key": encode("/")}))
            yield


def column(lines: list[str], number: int) -> list[str]:
    return [line.split("\t")[number] for line in lines]


def time_keys(bench: Bench) -> None:
    values = [value for _, value in sorted(bench.data.items())]
    large = "v" * MEBIBYTE
    bench.command("put /small teal", lambda _: bench.count("/small") == 1)
    bench.command("get /small", lambda out: out == ["teal"])
    bench.time("put /1MiB", lambda: bench.run("put /1MiB", large), lambda _: bench.count("/1MiB"))
    bench.command("get /1MiB", lambda out: out == [large])
    bench.command("get /data/ --prefix", lambda out: column(out, 1) == values)
    bench.command(
        "get /data/ --prefix --json",
        lambda out: [json.loads(line)["value"] for line in out] == values,
    )

    def has_every_put(out: list[str]) -> bool:
        return re.findall(r"(/data/\w+)\t(\w+)", "\n".join(out)) == list(bench.data.items())

    watch = "watch /data/ --prefix --rev 1"
    bench.time(watch, lambda: bench.first_lines(watch, bench.size), has_every_put)
    bench.command("history /data/ --prefix", has_every_put)
    bench.command("history /small", lambda out: len(out) == 3)
    bench.command("status --json", lambda out: json.loads(out[0])["role"] == "leader")
    bench.command("top --interval 100ms", lambda out: "/data/" in "".join(out))


def time_locks(bench: Bench) -> None:
    for command in ("lock a", "lock b --limit 5", "lock c --shared", "elect d me"):
        bench.command(f"{command} -- echo held", lambda out: out == ["held"])
    bench.command(
        "locks /elections/ --limit 10000 --json", lambda out: len(out) == len(bench.services) + 1
    )
    count = min(4096, bench.size // 25)
    bench.time(
        "assign: take all partitions, and leave",
        lambda: bench.first_lines(f"assign work --partitions {count} --gather 0s", count),
        lambda out: sorted(map(int, column(out, 1))) == list(range(count)),
    )


def time_services(bench: Bench) -> None:
    instances = len(bench.addresses) + 5 * len(bench.services)
    bench.command("discover wide", lambda out: column(out, -1) == bench.addresses)
    bench.command("discover wide --all --json", lambda out: len(out) == len(bench.addresses))
    bench.command("fleet", lambda out: f" {instances} of {instances} back" in out[0])
    web = bench.free_address()

    def look_up(service: str) -> int:
        return len(request(web, f"/v1/services/{service}")["instances"])

    with bench.running(bench.words(f"resolver --http {web} --dns {bench.free_address()}")):
        few = bench.services[-1]
        bench.time(
            "resolver: first answer",
            lambda: wait_until(lambda: look_up(few)),
            lambda _: look_up(few) == 5,
            1,
        )
        bench.time("resolver: a small service", lambda: look_up(few), lambda n: n == 5, 100)
        bench.time(
            "resolver: the wide one", lambda: look_up("wide"), lambda n: n == len(bench.addresses)
        )
    register = "register new 127.0.0.1:80"
    bench.time(
        "register, and leave",
        lambda: bench.first_lines(register, 1),
        lambda out: "registered" in out[0],
    )


def time_render(bench: Bench) -> None:
    def render(name: str, template: str, wanted: list[str]) -> None:
        (bench.folder / name).write_text(template)
        bench.command(f"render {name}", lambda out: " ".join(out).split() == wanted)

    def each(variable: str, among: str, body: str) -> str:
        return f"{{% for {variable} in {among} %}}{body} {{% endfor %}}"

    endpoints = each("i", "service(name)", "{{ i.endpoint }}")
    named = bench.services[:300]
    keys = list(bench.data)[: min(900, bench.size // 100)]
    render("prefix", each("k", "keys('/data/')", "/data/{{ k }}"), sorted(bench.data))
    render("named-keys", each("k", repr(keys), "{{ key(k) }}"), [bench.data[key] for key in keys])
    render("named-services", each("name", repr(named), endpoints), bench.addresses[:5] * len(named))
    everyone = bench.addresses[:5] * len(bench.services) + bench.addresses
    render("all-services", each("name", "services()", endpoints), everyone)


def time_backups(bench: Bench) -> None:
    bench.command("backup file --overwrite", lambda _: (bench.folder / "file").exists())
    bench.time("backup --to archive", lambda: bench.run("backup --to archive"), bool, 1)

    def restore(source: str) -> None:
        endpoint, peer, data = bench.free_address(), bench.free_address(), f"from-{source}"

        def has_the_data(_: object) -> bool:
            with bench.node(endpoint, peer, data):
                out = bench.run(f"get /data/ --prefix --endpoints {endpoint}")
            return dict(line.split("\t") for line in out) == bench.data

        bench.command(f"backup verify {source}", bool)
        flags = f"--data-dir {data} --initial-advertise-peer-urls http://{peer} --hold-grants 60s"
        command = f"restore {source} --rehearsal {flags}"
        bench.time(f"restore {source}", lambda: bench.run(command), has_the_data, 1)

    restore("file")
    restore("archive")


def time_library(bench: Bench, name: str, timer: Program) -> None:
    def row(title: str, question: tuple[str, str, int], wanted: int, turns: int) -> None:
        bench.time(f"{name}: {title}", lambda: timer.ask(*question), lambda n: n == wanted, turns)

    def take_and_release(verb: str) -> None:
        tokens = [0]
        bench.time(
            f"{name}: {verb} and release",
            lambda: tokens.append(timer.ask(verb, f"/{verb}", 5)),
            lambda _: tokens[-1] > tokens[-2],
            200,
        )

    key, many = f"/{name}", bench.size // 100
    for title, length, turns in (("100 B", 100, 500), ("1 MiB", MEBIBYTE, 15)):
        row(f"put {title}", ("put", key, length), 0, turns)
        row(f"get {title}", ("get", key, 0), length, turns)
    take_and_release("lock")
    take_and_release("permit")
    row("hold many locks", ("hold", f"{key}-held/", many), many, 1)
    expect(bench.count(f"{key}-held/"), 0)
    keys = bench.count("/data/")
    row("open a view", ("view", "/data/", 0), keys, 1)
    before = timer.cpu_millis()
    print("follow /data/", keys + 100, file=timer.input, flush=True)
    for number in range(100):
        time.sleep(0.01)
        bench.put_all({f"/data/{number}-{name}": "new"})
    bench.time(f"{name}: view's lag", lambda: int(timer.lines(1)[0]), lambda n: n == keys + 100, 1)
    bench.record(f"{name}: view's CPU for 100 changes", timer.cpu_millis() - before)
    row("join with many keys", ("join", name, many), 0, 1)
    expect(bench.count(f"/services/{name}/"), many)


GROUPS = {
    "keys": time_keys,
    "locks": time_locks,
    "services": time_services,
    "render": time_render,
    "backups": time_backups,
}


def measure(options: argparse.Namespace, size: int) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(options, size, Path(folder))
        with bench.node(bench.endpoint, bench.free_address(), "data"):
            bench.fill()
            for group in options.groups:
                GROUPS[group](bench)
            for name, command in options.timer:
                with bench.running([*shlex.split(command), bench.endpoint]) as timer:
                    time_library(bench, name, timer)
        return bench.figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/tidewater"))
    parser.add_argument("--address", default="127.0.0.1", help="the loopback address to use")
    parser.add_argument("--sizes", type=int, nargs="+", default=[1000, 100_000], help="data keys")
    parser.add_argument("--groups", nargs="*", choices=GROUPS, default=list(GROUPS))
    parser.add_argument(
        "--timer",
        nargs=2,
        action="append",
        default=[],
        metavar=("NAME", "COMMAND"),
        help="give absolute paths",
    )
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if not all(100 <= size <= 400_000 for size in options.sizes):
        parser.error("a size must be from 100 to 400000")
    columns = [measure(options, size) for size in options.sizes]
    print("| ms |", " | ".join(f"{size:,} keys" for size in options.sizes), "|")
    print("|---" * (len(columns) + 1) + "|")
    for name in columns[0]:
        print(f"| {name} |", " | ".join(f"{figures[name]:.2f}" for figures in columns), "|")


if __name__ == "__main__":
    main()

"""Real nodes for the package's tests, and a path to one that a test can meddle with."""

import asyncio
import faulthandler
import json
import logging
import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from typing import Any
from unittest import IsolatedAsyncioTestCase
from urllib.parse import urlsplit

from tidewater import aio

# Seconds after which a wait fails its test.
PATIENCE = 60
# A TTL in seconds, so long that only a watch can bring news within a test's patience.
LONG_TTL = 600


@dataclass
class Cluster:
    endpoints: list[str]
    pids: list[int]

    def run(self, *arguments: str, stdin: str = "") -> str:
        command = [os.environ["TIDEWATER_BIN"], *arguments]
        settings = os.environ | {"TIDEWATER_ENDPOINTS": ",".join(self.endpoints)}
        return subprocess.check_output(
            command, env=settings, input=stdin, text=True, timeout=PATIENCE
        )


@contextmanager
def dev_cluster(nodes: int = 1, *flags: str) -> Iterator[Cluster]:
    command = [os.environ["TIDEWATER_BIN"], "dev", "--port=0", f"--nodes={nodes}", "--json", "--"]
    with subprocess.Popen(
        [*command, *flags], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    ) as dev:
        try:
            assert dev.stdout
            started = json.loads(dev.stdout.readline())
            yield Cluster(started["endpoints"], started["pids"])
        finally:
            dev.terminate()


async def until(holds: Callable[[], object]) -> None:
    async with asyncio.timeout(PATIENCE):
        while not holds():
            await asyncio.sleep(0.01)


async def give_back_grants(client: Any) -> None:
    """Releases what a test still holds, since closing would wait for it."""
    for session in client._sessions:
        if roll := session._registrar._roll:
            for holder in list(roll.lease._holders):
                holder.withdraw()


class Relay:
    """Passes bytes to a node, except for those that a test has it keep or lose."""

    def __init__(self, node: str) -> None:
        self.endpoint = ""
        self.requests: list[bytes] = []
        self.keeps: Callable[[bytes], bool] = lambda _: False
        self.kept: list[bytes] = []
        self.loses_replies = False
        self._node = urlsplit(node)

    async def listen(self) -> asyncio.Server:
        server = await asyncio.start_server(self._serve, "127.0.0.1", 0)
        self.endpoint = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        return server

    async def deliver(self, request: bytes) -> bytes:
        """Sends a kept request, and returns the first line of its reply."""
        reader, writer = await asyncio.open_connection(self._node.hostname, self._node.port)
        writer.write(request)
        status = await reader.readline()
        writer.close()
        return status

    async def _serve(self, requests: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        async def pass_replies() -> None:
            with suppress(OSError):
                while data := await replies.read(1 << 16):
                    if not self.loses_replies:
                        client.write(data)
            client.close()

        with suppress(OSError, asyncio.CancelledError), closing(client):
            replies, node = await asyncio.open_connection(self._node.hostname, self._node.port)
            passing = asyncio.create_task(pass_replies())
            with closing(node):
                while data := await requests.read(1 << 16):
                    self.requests.append(data)
                    (self.kept.append if self.keeps(data) else node.write)(data)
            await passing


class NodeTest(IsolatedAsyncioTestCase):
    """Gives each test a node, a client of it, and another client behind a relay."""

    flags: tuple[str, ...] = ()

    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.enterContext(self.assertNoLogs(level=logging.ERROR))
        # A test that hangs ends the run, and shows where.
        faulthandler.dump_traceback_later(3 * PATIENCE, exit=True)
        self.addCleanup(faulthandler.cancel_dump_traceback_later)
        self.cluster = self.enterContext(dev_cluster(1, *self.flags))
        self.relay = Relay(self.cluster.endpoints[0])
        self.addCleanup((await self.relay.listen()).close)
        self.client = self.connect(self.cluster.endpoints)
        self.relayed = self.connect([self.relay.endpoint], stale_after=2)

    def connect(self, endpoints: list[str], **settings: Any) -> aio.Client:
        client = aio.Client(endpoints, fixed_endpoints=True, **settings)
        self.addAsyncCleanup(client.close)
        self.addAsyncCleanup(give_back_grants, client)
        return client

    async def view(self, name: str) -> aio.View:
        return (await self.client.follow([name]))[name]

    async def until_count(self, prefix: str, count: int) -> None:
        view = await self.view(prefix)
        await until(lambda: len(view.snapshot().kvs) == count)

    async def revoke_lease_of(self, key: str) -> None:
        lease = (await self.view(key)).snapshot().kvs[key].lease
        await self.client._store.call("lease/revoke", {"ID": lease})

"""Which node the client uses, and when it moves to another."""

import asyncio
import ipaddress
import random
import socket
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from ._errands import Errands
from ._http import Connection
from ._patience import LEAST, Patience
from ._tls import Tls
from ._waiting import Interruptible, Tasks, log, now

# Seconds for which a knock is waited for, on the longest path.
LONGEST_KNOCK = 5
# Seconds for which an idle connection is used again. A proxy may close an older one under a write.
LONGEST_IDLE = 20
# Seconds after which a dial also begins a new look-up.
ADDRESSES_LAST = 5
# Calls in flight to a node, besides urgent ones. Each takes a connection.
MOST_CALLS = 8
# Seconds for which a node that has been left counts as tried, and a knock's answer as news.
TRIES_LAST = 10


@dataclass(frozen=True)
class Endpoint:
    host: str
    port: int
    authority: str
    tls: Tls | None
    # The cluster has named it, and the client only falls back on it.
    is_learnt: bool = False


def parse_endpoint(text: str, tls: Tls | None) -> Endpoint:
    with suppress(ValueError):
        url = urlsplit(text if "://" in text else f"{'https' if tls else 'http'}://{text}")
        is_bare = url.path in ("", "/") and not url.query and "@" not in url.netloc
        schemes = ("https",) if tls else ("http", "https")
        if url.scheme in schemes and url.hostname and url.port and is_bare and " " not in text:
            tls = tls or (Tls() if url.scheme == "https" else None)
            return Endpoint(url.hostname, url.port, url.netloc.encode("idna").decode(), tls)
    forms = "HOST:PORT or https://HOST:PORT with TLS" if tls else "HOST:PORT or http(s)://HOST:PORT"
    raise ValueError(f"an endpoint must be {forms}, not {text!r}")


def is_literal(host: str) -> bool:
    with suppress(ValueError):
        return bool(ipaddress.ip_address(host))
    return False


@dataclass
class Node:
    endpoint: Endpoint
    address: str
    # Each idle connection, with the time of its last use.
    idle: list[tuple[Connection, float]] = field(default_factory=list, compare=False)
    # Dials and repeatable calls end if the node is silent. Watches end whenever it is left.
    until_silent: Interruptible = field(default_factory=Interruptible, compare=False)
    until_left: Interruptible = field(default_factory=Interruptible, compare=False)
    room: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MOST_CALLS), compare=False
    )
    # When it last sent anything, when it answered a knock, and when no stand-in was found for it.
    heard_at: float = field(default=0, compare=False)
    proved_at: float = field(default=0, compare=False)
    doubted_at: float = field(default=0, compare=False)
    left_at: float = field(default=-TRIES_LAST, compare=False)
    # Its replies have a proxy's headers.
    is_proxy: bool = field(default=False, compare=False)
    # The cluster that it showed before a look-up gave its address again, and that look-up.
    confirmed: str | None = field(default=None, compare=False)
    confirming: asyncio.Task[None] | None = field(default=None, compare=False)

    @property
    def is_of_name(self) -> bool:
        return not is_literal(self.endpoint.host)

    def __str__(self) -> str:
        return f"{self.address} port {self.endpoint.port}"

    def has_connection(self) -> bool:
        while self.idle:
            connection, used = self.idle[-1]
            if connection.is_reusable() and now() < used + LONGEST_IDLE:
                return True
            self.idle.pop()[0].close()
        return False

    async def connect(self, was_served: bool, spare: int = 0) -> Connection:
        """Dials, unless it has more idle connections than it is to spare."""
        if self.has_connection() and len(self.idle) > spare:
            return self.idle.pop()[0]
        tls = self.endpoint.tls.context(was_served) if self.endpoint.tls else None
        async with self.until_silent.block():
            return await Connection.open(self.address, self.endpoint.port, self.endpoint.host, tls)

    def close_idle(self) -> None:
        while self.idle:
            self.idle.pop()[0].close()

    async def answers_knock(self) -> bool:
        """A running server closes a half-closed connection at once. A kernel alone does not."""
        with suppress(OSError):
            async with asyncio.timeout(LONGEST_KNOCK):
                reader, writer = await asyncio.open_connection(self.address, self.endpoint.port)
                try:
                    writer.write_eof()
                    await reader.read(1)
                    return True
                finally:
                    writer.transport.abort()
        return False


class Host:
    """The addresses of a name. They outlast a name server's outage."""

    def __init__(self, name: str) -> None:
        # Until a look-up has succeeded the name itself is dialled, which reports why it fails.
        self._name, self.addresses = name, [name]
        self.look_ups = Errands("tidewater-names")

    async def refresh(self) -> None:
        if is_literal(self._name):
            self.addresses = [str(ipaddress.ip_address(self._name))]
            return
        with suppress(OSError):
            await asyncio.wait_for(self.look_up(), 2)

    async def look_up(self) -> list[str]:
        return await self.look_ups.run(self._look_up)

    def _look_up(self) -> list[str]:
        found = socket.getaddrinfo(self._name, None, type=socket.SOCK_STREAM)
        self.addresses = sorted({str(address[0]) for *_, address in found})
        return self.addresses


class Nodes:
    def __init__(self, endpoints: str | Sequence[str], tls: Tls | None) -> None:
        texts = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        self.given = [parse_endpoint(text.strip(), tls) for text in dict.fromkeys(texts)]
        if not self.given:
            raise ValueError("a client needs at least one endpoint")
        self._hosts = {each.host: Host(each.host) for each in self.given}
        self._learnt: list[Endpoint] = []
        # The first is in use, and the last is the one that was left most recently.
        self._order: list[Node] = []
        self._tasks = Tasks()
        self.patience = Patience(random.random())
        self._resolved_at = 0.0
        self._search: asyncio.Task[None] | None = None
        # The learnt node that the next move goes to, since it has answered a knock, and when.
        self._fallback: tuple[Node, float] | None = None

    def start_threads(self) -> None:
        for name, host in self._hosts.items():
            if not is_literal(name):
                host.look_ups.start()

    async def current(self) -> Node:
        if not self._order:
            await self._resolve()
        node = self._order[0]
        if (
            node.is_of_name
            and now() > self._resolved_at + ADDRESSES_LAST
            and not node.has_connection()
        ):
            self._begin_look_ups()
        return node

    def learn(self, endpoints: list[Endpoint]) -> None:
        """Replaces the fallbacks, but for the one in use."""
        in_use = [node.endpoint for node in self._order[:1] if node.endpoint.is_learnt]
        self._learnt = list(dict.fromkeys(in_use + endpoints))
        hosts = {each.host for each in self.given + self._learnt}
        for name in self._hosts.keys() - hosts:
            self._hosts.pop(name).look_ups.close()
        for name in hosts - self._hosts.keys():
            self._hosts[name] = Host(name)
        self._arrange()

    def is_still_named(self, node: Node, cluster: str) -> bool:
        """Tells whether a look-up has given the node's address since it showed this cluster.

        If not, it begins one.
        """

        if node.endpoint.is_learnt:
            return False

        async def confirm() -> None:
            with suppress(OSError):
                if node.address in await self._hosts[node.endpoint.host].look_up():
                    node.confirmed = cluster
            self._arrange()

        if node.confirmed != cluster and (not node.confirming or node.confirming.done()):
            node.confirming = self._tasks.start(confirm())
        return node.confirmed == cluster

    @asynccontextmanager
    async def with_room(self) -> AsyncIterator[Node]:
        """Gives the current node once it has room for a call. Calls to others do not count."""
        while True:
            node = await self.current()
            with suppress(TimeoutError):
                async with node.until_left.block():
                    await node.room.acquire()
                if node is self._order[0]:
                    break
                node.room.release()
        try:
            yield node
        finally:
            node.room.release()

    def give_back(self, node: Node, connection: Connection) -> None:
        is_wanted = node is self._order[0] and not self._tasks.is_cancelled
        if is_wanted and connection.is_reusable() and len(node.idle) < MOST_CALLS:
            node.idle.append((connection, now()))
        else:
            connection.close()

    def is_current(self, node: Node) -> bool:
        return node is self._order[0]

    def has_others(self) -> bool:
        """Tells whether it was given another node than the one in use."""
        return any(not node.endpoint.is_learnt for node in self._order[1:])

    def may_hide_silence(self, node: Node) -> bool:
        """Tells whether a late call may have gone to a silent node behind this address.

        A lone one may be a TCP proxy's, which shows no header.
        """
        given = sum(not each.endpoint.is_learnt for each in self._order)
        return node.is_proxy or (given == 1 and not node.endpoint.is_learnt)

    def leave(self, node: Node, is_free: bool = False) -> None:
        """Calls that fail on the same node move on by one between them."""
        node.close_idle()
        if node is self._order[0]:
            if not is_free:
                self.patience.spend()
                self.patience.note_move(now())
            self._put_back()
            if node is not self._order[0]:
                node.until_left.interrupt()
            if now() > self._resolved_at + 1:
                self._begin_look_ups()

    def advise(self, node: Node, has_no_leader: bool = False) -> None:
        """Leaves a live node that does not serve, if the budget covers that."""
        if self.patience.allows_move(now(), has_no_leader) or self.patience.borrow_move():
            self.leave(node)

    def suspect(self, node: Node, owed_since: float) -> None:
        """Finds out, when that is due, whether a node that owes an answer is silent or only busy."""
        short = self._shortened(self.patience.span, is_quick=node.doubted_at > node.heard_at)
        if node.proved_at > owed_since:
            due = node.heard_at + self.patience.long()
        else:
            due = max(owed_since, node.heard_at) + short
        is_due = now() >= max(due, node.doubted_at + short)
        if is_due and not self.is_searching() and node is self._order[0] and len(self._order) > 1:
            self._search = self._tasks.start(self._leave_if_silent(node))

    def is_searching(self) -> bool:
        return self._search is not None and not self._search.done()

    def close(self) -> None:
        self._tasks.cancel()
        for host in self._hosts.values():
            host.look_ups.close()
        for node in self._order:
            node.close_idle()
            node.until_silent.interrupt()

    def _put_back(self) -> None:
        """Given nodes go first. Once all have lately been left, it knocks on a learnt one.

        The given address may be a proxy's, with the learnt nodes behind a firewall. So no call
        waits for one of those until it has answered.
        """
        left = self._order.pop(0)
        left.left_at, lately = now(), now() - TRIES_LAST
        self._order.append(left)
        self._order.sort(key=lambda it: it.endpoint.is_learnt)
        learnt = [it for it in self._order if it.endpoint.is_learnt]
        fallback, self._fallback = self._fallback, None
        if not learnt or self._order[0].left_at <= lately:
            return
        if fallback and fallback[0] in learnt and fallback[0] is not left and fallback[1] > lately:
            self._order.sort(key=lambda it: it is not fallback[0])
        else:
            self._order.sort(key=lambda it: it is learnt[0])
            self._tasks.start(self._knock_on_fallback(learnt[0]))

    async def _knock_on_fallback(self, node: Node) -> None:
        if await node.answers_knock():
            self._fallback = self._fallback or (node, now())

    def _shortened(self, wait: float, is_quick: bool) -> float:
        """A late session's loan shortens any wait, and it soon passes over a quick knock."""
        return min(self.patience.hurried(wait) if is_quick else wait, self.patience.span)

    async def _leave_if_silent(self, node: Node) -> None:
        """Knocks on the node, and while it is silent on one other after another."""
        began, knocks = now(), Tasks()
        answered: asyncio.Queue[tuple[Node, float]] = asyncio.Queue()

        async def knock(on: Node) -> None:
            sent = now()
            if await on.answers_knock():
                on.heard_at = on.proved_at = now()
                answered.put_nowait((on, now() - sent))

        async def try_next(on: Node, is_quick: bool, least: float) -> tuple[Node, float] | None:
            """Returns the first node to answer, which may be one that was knocked on earlier."""
            knocking, since, wait = knocks.start(knock(on)), now(), self.patience.span
            self.patience.spend()
            while now() < since + max(
                0 if knocking.done() else self._shortened(wait, is_quick), least
            ):
                with suppress(TimeoutError):
                    return await asyncio.wait_for(answered.get(), LEAST / 2)
            return None if answered.empty() else answered.get_nowait()

        try:
            found, order, knocked = None, list(self._order), 0
            while order and not found and node.heard_at < began and node is self._order[0]:
                on, knocked = order.pop(0), knocked + 1
                is_quick = knocked > 1 or node.doubted_at > node.heard_at
                # Nodes that are only starved get this long to answer any of the knocks.
                last = max(self.patience.hurried(self.patience.span, 4), 1)
                found = await try_next(on, is_quick, least=LEAST if order else last)
            if found and node.heard_at < began:
                # The path may be long, or the client itself have stalled.
                await asyncio.sleep(2 * found[1])
            if node.heard_at >= began or node is not self._order[0]:
                return
            if not found:
                node.doubted_at = now()
                return
            other = found[0]
            log.warning("%s is silent, so the client moves to %s", node, other)
            self.leave(node, is_free=True)
            self._order.sort(key=lambda each: each is not other)
            node.until_left.interrupt()
            node.until_silent.interrupt()
        finally:
            knocks.cancel()

    async def _resolve(self) -> None:
        self._resolved_at = now()
        await asyncio.gather(*(host.refresh() for host in self._hosts.values()))
        self._arrange()

    def _begin_look_ups(self) -> None:
        """A name that gets no answer does not hold back the others."""

        async def refresh(host: Host) -> None:
            await host.refresh()
            self._arrange()

        self._resolved_at = now()
        for host in self._hosts.values():
            self._tasks.start(refresh(host))

    def _arrange(self) -> None:
        nodes = [
            Node(endpoint, address)
            for endpoint in self.given + self._learnt
            for address in self._hosts[endpoint.host].addresses
        ]
        random.shuffle(nodes)
        nodes.sort(key=lambda it: self._learnt.index(it.endpoint) if it.endpoint.is_learnt else -1)
        for node in self._order:
            if node not in nodes:
                node.close_idle()
                node.until_left.interrupt()
        known = [node for node in self._order if node in nodes]
        self._order = known + [node for node in nodes if node not in known]

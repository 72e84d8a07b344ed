"""Calls and watches, with logins and the rules for what may be repeated."""

import asyncio
import json
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass
from functools import partial

from ._failures import EXPIRED_LOGINS, Failure, parse_reply
from ._http import BROKEN, Connection
from ._lineage import GENERATION, UNKNOWN, Lineage
from ._nodes import Node, Nodes
from ._patience import LEAST
from ._waiting import Tasks, log, now
from ._wire import Json, Origin
from .errors import Closed, OutcomeUnknown, Rejected, TimedOut

Password = str | Callable[[], str]
Answer = tuple[Json, Origin]
Exchange = Callable[[], Awaitable[Answer]]

# These harm no other cluster, so their own answers may show where a new connection leads.
HARMLESS = ("cluster/member/list", "lease/keepalive", "auth/authenticate")
ABILITIES = "moves, resumes, ttl"
NO_LOGINS = "etcdserver: authentication is not enabled"
# Seconds of silence that end an attempt at first, and at most after several have timed out.
USUAL_TIMEOUT, LONGEST_TIMEOUT = 5.0, 30.0
# A transaction may have 128 operations, of which some are left for those that are nested.
MOST_OPERATIONS = 120
# Waiters whose answers a node may put off at one time. Each takes a connection.
MOST_LONG_POLLS = 64


@dataclass
class Call:
    """How one request is sent, and what has become of its attempts."""

    # These are for a proxy, which may have lost the call. A live node gets at least the usual time.
    timeout: float = USUAL_TIMEOUT
    longest_timeout: float = LONGEST_TIMEOUT
    is_repeatable: bool = True
    # An urgent call does not wait in line behind the client's other calls.
    is_urgent: bool = False
    # If set, this runs each attempt as a task, which outlives its turn by up to `longest_timeout`.
    hear_out: Callable[[Exchange], asyncio.Task[Answer]] | None = None
    # For a renewal: given for how long it has waited, tells whether that is a reason to move.
    is_overdue: Callable[[float], bool] | None = None
    # Seconds for which the node may put off its answer, before its silence counts.
    wait: float = 0
    # The caller sets this to have the attempt in flight heard out, and no other made.
    is_abandoned: bool = False
    # The number of attempts that were sent and not answered. Each may yet be applied.
    unanswered: int = 0
    # The node that has kept the attempt in flight waiting for long, if any.
    late_node: Node | None = None
    # The node on which its last attempt failed, and since when all have failed there.
    failing: tuple[Node, float] | None = None


class WatchCancelled(Failure):
    """The store will not bring the changes, as after a compaction. Read the keys again."""


class Store:
    def __init__(self, nodes: Nodes, user: str | None, password: Password | None) -> None:
        if (user is None) != (password is None):
            raise ValueError("a login needs both a user and a password")
        self._nodes, self._user, self._password = nodes, user, password
        # None before a login, and empty if the cluster asks for none.
        self._token: str | None = None
        self._logging_in = asyncio.Lock()
        self._lineage, self._last_problem = Lineage(nodes), ""
        self._is_closed = self._has_logged_in = False
        # These are cancelled when the client closes.
        self.tasks = Tasks()
        self.patience = nodes.patience
        self.long_polls = asyncio.Semaphore(MOST_LONG_POLLS)

    def close(self) -> None:
        self._is_closed = True
        self.tasks.cancel()
        self._nodes.close()

    @asynccontextmanager
    async def limit(self, timeout: float | None, call: Call | None = None) -> AsyncIterator[None]:
        """Ends its block with TimedOut, which names the client's latest trouble."""
        try:
            async with asyncio.timeout(timeout):
                yield
        except TimeoutError:
            if call and call.late_node:
                self._nodes.advise(call.late_node)
            cause = self._last_problem and f"; the last failure was {self._last_problem}"
            raise TimedOut(f"gave up after {timeout} s{cause}") from None

    async def call(self, path: str, request: Json, call: Call | None = None) -> Answer:
        """Repeats a call until it is answered or rejected."""
        call = call or Call()
        timeout, longest_pause = call.timeout, 0.025
        while True:
            tried = now()
            try:
                return await self.attempt(path, request, call, timeout)
            except Failure as failure:
                if call.unanswered and not call.is_repeatable:
                    raise OutcomeUnknown(f"the write may be applied: {failure}") from None
                has_moved = call.failing and not self._nodes.is_current(call.failing[0])
                # A hint binds only the node that gave it.
                wait = 0 if has_moved else failure.hint - random.random()
                if failure.is_advice_after is None and not failure.is_everywhere:
                    wait = max(wait, tried + self.patience.pace() - now())
            # The link may be slow, so each timeout in a row makes the next longer.
            longer = min(timeout * 1.5, call.longest_timeout) if now() >= tried + timeout else 0
            timeout = max(call.timeout, longer)
            wait = max(wait, random.uniform(longest_pause / 5, longest_pause))
            await self._rest(wait, is_renewal=bool(call.hear_out))
            longest_pause = min(2 * longest_pause, 0.5)

    async def _rest(self, wait: float, is_renewal: bool) -> None:
        began = now()
        while (left := began + (self.patience.hurried(wait) if is_renewal else wait) - now()) > 0:
            await asyncio.sleep(min(left, LEAST) if is_renewal else left)

    async def transact(self, operations: list[Json], call: Call | None = None) -> list[Answer]:
        """Answers each operation, in as few transactions as will hold them."""
        answers: list[Answer] = []
        for first in range(0, len(operations), MOST_OPERATIONS):
            request = {"success": operations[first : first + MOST_OPERATIONS]}
            reply, origin = await self.call("kv/txn", request, call)
            answers += [(response, origin) for response in reply["responses"]]
        return answers

    async def may_hide_silence(self) -> bool:
        return self._nodes.may_hide_silence(await self._node())

    async def attempt(self, path: str, request: Json, call: Call, timeout: float) -> Answer:
        """Sends a request once, and leaves the node if it is at fault."""
        place = nullcontext(await self._node()) if call.is_urgent else self._nodes.with_room()
        async with place as node:
            self._check_open()
            if call.is_abandoned:
                raise Closed("the call was abandoned")
            try:
                async with self._login(node, timeout, may_overtake=bool(call.hear_out)) as token:
                    answer = await self._take_turn(node, path, request, token, call, timeout)
            except Failure as failure:
                self._note(path, node, failure)
                if not call.failing or call.failing[0] is not node:
                    call.failing = node, now()
                self._heed(node, failure, now() - call.failing[1])
                raise
        self._last_problem = ""
        return answer

    async def watch(
        self,
        watches: list[Json],
        cluster: str,
        take: Callable[[Json], None],
        on_data: Callable[[], None] = lambda: None,
        is_patient: bool = False,
    ) -> None:
        """Passes on the responses of one stream until it raises Failure. It may also fall silent.

        The watches get ids from 1. A response with the id -1 says that all have reached the
        revision in its header.
        """
        asks = [{"create_request": each | {"watch_id": n}} for n, each in enumerate(watches, 1)]
        body = "\n".join(map(json.dumps, [*asks, {"progress_request": {}}]))
        node, connection = await self._node(), None
        try:
            async with self._login(node, USUAL_TIMEOUT) as token, node.until_left.block():
                # Each response shows its cluster, so a vetted connection is better left to calls.
                spare = 1 if node.is_of_name else 0
                connection = await node.connect(self.patience.was_served(), spare)
                status, headers = await self._post(
                    node, connection, "watch", body, token, is_patient
                )
                while True:
                    response = parse_reply(status, headers, await connection.read_line(on_data))
                    if response.get("canceled"):
                        raise Rejected(0, response.get("cancel_reason", "history is compacted"))
                    if response["header"].get("cluster_id") != cluster:
                        raise Rejected(0, "another cluster has the endpoints")
                    take(response)
        except Rejected as error:
            self._note("watch", node, error)
            raise WatchCancelled(error.message) from None
        except (Failure, *BROKEN) as error:
            self._note("watch", node, error)
            if isinstance(error, Failure):
                self._heed(node, error, 0)
            raise Failure(str(error)) from None
        finally:
            if connection:
                connection.close()

    def _heed(self, node: Node, failure: Failure, failing_for: float) -> None:
        if failure.is_everywhere:
            return
        if failure.is_advice_after is None:
            self._nodes.leave(node, is_free=isinstance(failure.__cause__, ConnectionRefusedError))
            return
        is_advice = failing_for + failure.hint >= self.patience.hurried(failure.is_advice_after)
        # A lone address is dialled again, unless that would only add to its load.
        if is_advice and (self._nodes.has_others() or not failure.hint):
            self._nodes.advise(node, str(failure).endswith("no leader"))

    def _is_lost(self, node: Node, call: Call, silent_for: float, timeout: float) -> bool:
        """Tells whether to give up an attempt at a node that is not known to be silent."""
        if self._nodes.may_hide_silence(node) or not self._nodes.is_current(node):
            return silent_for >= timeout
        if call.is_overdue:
            # A search will find a live node, while a move might come to another silent one.
            return call.is_overdue(silent_for) and not self._nodes.is_searching()
        # A TCP proxy answers knocks for a silent node, and no probe can overtake the call.
        return silent_for >= max(timeout, USUAL_TIMEOUT, self.patience.long())

    def _check_open(self) -> None:
        if self._is_closed:
            raise Closed("the client is closed")

    async def _node(self) -> Node:
        self._check_open()
        return await self._nodes.current()

    def _note(self, path: str, node: Node, error: Exception) -> None:
        self._last_problem = f"{path} on {node}: {str(error) or 'no answer'}"
        log.warning("%s", self._last_problem)

    @asynccontextmanager
    async def _login(
        self, node: Node, timeout: float, may_overtake: bool = False
    ) -> AsyncIterator[str]:
        """Gives its block a token, and forgets that token if the block finds it expired.

        Another call's login may be lost, and have a long limit. A renewal overtakes one that is late.
        """
        if self._user is None:
            yield ""
            return
        # The node spends a slow hash on the password.
        patience = max(timeout, 2)
        async with AsyncExitStack() as turn:
            has_turn = False
            while self._token is None and not has_turn:
                has_turn = may_overtake
                with suppress(TimeoutError):
                    async with asyncio.timeout(patience):
                        await turn.enter_async_context(self._logging_in)
                    has_turn = True
            if self._token is None:
                if node is not await self._node():
                    raise Failure("the login failed there", is_refusal=True)
                self._token = await self._log_in(node, patience)
            token = self._token
        try:
            yield token
        except Rejected as error:
            if not self._wants_login(error):
                raise
            if self._token == token:
                self._token = None
            raise Failure(error.message, is_refusal=True, is_everywhere=True) from None

    def _wants_login(self, error: Rejected) -> bool:
        return self._user is not None and error.message.endswith(EXPIRED_LOGINS)

    async def _log_in(self, node: Node, timeout: float) -> str:
        try:
            password = self._password() if callable(self._password) else self._password
            request = {"name": self._user, "password": password}
            reply, _ = await self._exchange(node, "auth/authenticate", request, "", Call(), timeout)
        except Exception as error:
            if str(error) == NO_LOGINS:
                return ""
            if isinstance(error, Failure) or not self._has_logged_in:
                raise
            # The password may have been changed, and the new one be on its way.
            text = f"cannot log in again: {error}"
            raise Failure(text, is_refusal=True, hint=1, is_everywhere=True) from error
        self._has_logged_in = True
        return str(reply["token"])

    async def _take_turn(
        self, node: Node, path: str, request: Json, token: str, call: Call, timeout: float
    ) -> Answer:
        exchange = partial(self._exchange, node, path, request, token, call)
        if not call.hear_out:
            return await exchange(timeout)
        task, began = call.hear_out(partial(exchange, call.longest_timeout)), now()
        while not task.done():
            if self._is_lost(node, call, now() - began, timeout):
                raise Failure("no answer")
            await asyncio.wait([task], timeout=LEAST)
        return task.result()

    async def _exchange(
        self, node: Node, path: str, request: Json, token: str, call: Call, timeout: float
    ) -> Answer:
        connection, is_sent, owed_since = None, False, now() + call.wait
        timer: asyncio.TimerHandle

        def note_data() -> None:
            nonlocal owed_since
            node.heard_at = owed_since = now()

        def look() -> None:
            nonlocal timer
            call.late_node, silent_for = node, now() - owed_since
            if silent_for >= timeout and self._is_lost(node, call, silent_for, timeout):
                deadline.reschedule(0)
            else:
                self._nodes.suspect(node, owed_since)
                timer = loop.call_later(LEAST / 2, look)

        call.late_node, loop = None, asyncio.get_running_loop()
        timer = loop.call_later(call.wait + LEAST, look)
        try:
            async with asyncio.timeout(None) as deadline:
                connection = await node.connect(self.patience.was_served())
                ask = partial(self._ask, node, connection, token, note_data)
                if not connection.is_vetted and self._lineage.doubts(node) and path not in HARMLESS:
                    try:
                        async with node.until_silent.block():
                            await ask("cluster/member/list", {})
                    except Rejected as error:
                        # Any other comes from a node that is still named, and is not this call's.
                        if self._wants_login(error):
                            raise
                    connection.is_vetted = True
                sent, is_sent = now(), True
                call.unanswered += 1
                # The answer to a write that cannot be repeated is worth the whole wait.
                async with node.until_silent.block() if call.is_repeatable else nullcontext():
                    reply = await ask(path, request)
        except BROKEN as error:
            raise Failure(str(error) or "no answer") from error
        except (Failure, Rejected) as error:
            if is_sent and (isinstance(error, Rejected) or error.is_refusal):
                call.unanswered -= 1
            raise
        finally:
            timer.cancel()
            if connection:
                self._nodes.give_back(node, connection)
        call.unanswered -= 1
        self.patience.refill(now())
        header = reply["header"]
        return reply, Origin(header.get("cluster_id", ""), int(header.get("revision", 0)), sent)

    async def _ask(
        self,
        node: Node,
        connection: Connection,
        token: str,
        on_data: Callable[[], None],
        path: str,
        request: Json,
    ) -> Json:
        # The first answer of all may come while this request is out, which was then rightly sent.
        is_doubted = not connection.is_vetted and self._lineage.doubts(node)
        status, headers = await self._post(node, connection, path, json.dumps(request), token)
        try:
            reply = parse_reply(status, headers, await connection.read_body(on_data))
        except Rejected as error:
            if is_doubted and not self._wants_login(error) and error.message != NO_LOGINS:
                self._lineage.admit(node, UNKNOWN)
            raise
        shown = reply["header"].get("cluster_id", UNKNOWN), headers.get(GENERATION, "")
        if is_doubted:
            self._lineage.admit(node, *shown)
        connection.is_vetted = True
        self._lineage.note(*shown)
        return reply

    async def _post(
        self,
        node: Node,
        connection: Connection,
        path: str,
        body: str,
        token: str,
        is_patient: bool = False,
    ) -> tuple[int, dict[str, str]]:
        fields = {
            "host": node.endpoint.authority,
            "content-type": "application/json",
            # A node that has no leader then refuses the call, where it would otherwise hold it.
            "grpc-metadata-hasleader": "true",
            "authorization": token,
            "tidewater-client": ABILITIES,
            "tidewater-patient": "1" if is_patient else "",
            # A cluster that the newest generation has superseded then refuses the call.
            GENERATION: self._lineage.generation,
        }
        given = {name: value for name, value in fields.items() if value}
        status, headers = await connection.post(f"/v3/{path}", given, body.encode())
        node.is_proxy |= "server" in headers or "via" in headers
        return status, headers

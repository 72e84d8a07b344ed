"""A session's part in an assignment of partitions."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from ._claim import Claim
from ._locks import Candidacy, Grant, is_excused, work_while_held
from ._registrar import Registrar
from ._roll import Roll
from ._sharing import check_count
from ._store import Call
from ._waiting import insist, log, now, pause
from ._wire import EXHAUSTED, Json, Origin, check_name, decode, delete_op, encode
from .errors import Closed, Fenced, PlainKey, Rejected, Stopped

MAX_PARTITIONS = 4096
# Seconds for which the first worker waits for others, by default and at most.
GATHER, LONGEST_GATHER = 2.0, 3600


@dataclass(frozen=True)
class Assignment:
    name: str
    partitions: int
    work: Callable[[int, Grant], Awaitable[object]]
    value: str
    gather: float
    # The blocking client's `stop` cancels it, and a failure must not pass for a clean stop.
    raises_failure_if_cancelled: bool = False

    def __post_init__(self) -> None:
        check_name(self.name)
        check_count("the number of partitions", self.partitions, MAX_PARTITIONS)
        encode(self.value)
        if not 0 <= self.gather <= LONGEST_GATHER:
            raise ValueError(f"gather is from 0 to {LONGEST_GATHER} s, not {self.gather!r}")

    async def serve(self, registrar: Registrar) -> None:
        """Makes one claim after another, until the session closes or some work ends by itself."""
        ending = Ending(self.name)
        try:
            while not (ending.begun.done() or registrar.closing.done()):
                with suppress(Closed):
                    await Worker(self, registrar, await registrar.current_roll(), ending).serve()
        except asyncio.CancelledError:
            if error := ending.error:
                if self.raises_failure_if_cancelled:
                    raise error from error.__cause__
                log.warning("work on %s failed as it stopped", self.name, exc_info=error)
            raise
        if ending.error:
            raise ending.error


class Ending:
    """The first work to end by itself stops the rest, which may still fail as it saves."""

    def __init__(self, name: str) -> None:
        self._name = name
        self.begun: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.error: Exception | None = None

    def note(self, error: Exception | None) -> None:
        if not self.begun.done():
            self.begun.set_result(None)
        # The blocking client takes these two for a clean end.
        if error and (not self.error or isinstance(self.error, (Closed, Stopped))):
            self.error = error
        elif error:
            log.warning("more work on %s failed", self._name, exc_info=error)


class Ownership(Candidacy):
    """The candidacy for a key that the store has given. It does not queue again."""

    def __init__(self, registrar: Registrar, name: str, claim: Claim) -> None:
        super().__init__(registrar, name, None)
        self._claim = claim

    async def win(self, may_wait: bool = True) -> Grant | None:
        """Waits out any doubt, and returns None if the key is gone."""
        self.end_grant()
        with suppress(Fenced):
            if (claim := self._claim) and (key := await claim.take_turn(may_wait)) and self._claim:
                self.grant = Grant(self, claim.roll, key)
                return self.grant
        return None


class Worker:
    """Serves for as long as one claim lasts."""

    def __init__(self, terms: Assignment, registrar: Registrar, roll: Roll, ending: Ending) -> None:
        self._terms, self._registrar, self._roll, self._ending = terms, registrar, roll, ending
        self._claim = Claim(roll, terms.name, terms.value, f"+partitions={terms.partitions}")
        # A task for each partition of the latest reply, by its key, even if it was released since.
        self._owned: dict[str, asyncio.Task[None]] = {}
        self._running: set[asyncio.Task[None]] = set()
        self._recalled: set[asyncio.Task[None]] = set()
        # Some call may have been given partitions.
        self._may_own = False

    async def serve(self) -> None:
        """Returns when all the work has, even if it is cancelled."""
        lease = self._roll.lease
        polling = lease.tasks.start(self._poll_until_gone())
        ends: list[asyncio.Future[Any]] = [polling, self._ending.begun, self._registrar.closing]
        try:
            await asyncio.wait(ends, return_when="FIRST_COMPLETED")
        finally:
            polling.cancel()
            lease.tidying.start(self._leave())
            for task in self._running:
                self._recall(task)
            await self._await_work()

    async def _await_work(self) -> None:
        cancellation = None
        while self._running:
            try:
                await asyncio.wait(self._running)
            except asyncio.CancelledError as error:
                cancellation = error
        if cancellation:
            raise cancellation

    async def _poll_until_gone(self) -> None:
        while True:
            try:
                return await self._poll()
            except Exception as error:  # noqa: BLE001 - `assign` raises it again.
                if self._roll.lease.has_ended:
                    return None
                if not (isinstance(error, Rejected) and error.code == EXHAUSTED):
                    return self._ending.note(error)
                log.warning("cannot yet take partitions of %s: %s", self._terms.name, error)
                await pause(1)

    async def _poll(self) -> None:
        await self._claim.enter()
        request: Json = {"value": encode(self._terms.value)}
        while True:
            await self._roll.lease.settle()
            gather = self._claim.entered_at + self._terms.gather - now()
            request["gather_ms"] = max(int(gather * 1000), 0)
            reply, origin = await self._assign(request)
            if reply.get("standing") == "GONE":
                return
            request["known_digest"] = reply["digest"]
            self._reconcile(reply.get("partitions", []), origin)

    async def _assign(self, request: Json) -> tuple[Json, Origin]:
        call = self._claim.long_poll()
        might_own, self._may_own = self._may_own, True
        try:
            return await self._claim.ask("assign", request, call)
        except (PlainKey, Rejected) as error:
            is_full = isinstance(error, Rejected) and error.code == EXHAUSTED
            self._may_own = might_own or is_full or call.unanswered > 0
            raise

    def _reconcile(self, listed: list[Json], origin: Origin) -> None:
        earlier, self._owned = self._owned, {}
        for partition in listed:
            key = decode(partition["key"])
            known = earlier.pop(key, None)
            self._owned[key] = known or self._start(key, partition, origin)
            if partition.get("should_release"):
                self._recall(self._owned[key])
        for gone in earlier.values():
            self._recall(gone)

    def _start(self, key: str, partition: Json, origin: Origin) -> asyncio.Task[None]:
        number = int(partition.get("number", 0))
        name = f"{self._terms.name}/{number}"
        claim = Claim.given(self._roll, name, key, int(partition["token"]), origin)
        ownership = Ownership(self._registrar, name, claim)

        def release(task: asyncio.Task[None]) -> None:
            self._running.discard(task)
            self._recalled.discard(task)
            ownership.withdraw()

        task = asyncio.create_task(self._work(number, ownership))
        self._running.add(task)
        # A task that is cancelled before its first step would skip a `finally`.
        task.add_done_callback(release)
        return task

    def _recall(self, task: asyncio.Task[None]) -> None:
        """Cancels a partition's work only once, so that it can save its progress."""
        if task not in self._recalled and task.cancel():
            self._recalled.add(task)

    async def _work(self, number: int, ownership: Ownership) -> None:
        def is_wanted() -> bool:
            return asyncio.current_task() not in self._recalled and not self._roll.lease.has_ended

        try:
            while is_wanted() and (grant := await ownership.win()):
                await work_while_held(lambda held: self._terms.work(number, held), grant)
                if is_wanted() and grant.is_held():
                    return self._ending.note(None)
        except Exception as error:  # noqa: BLE001 - `assign` raises it again.
            if is_wanted() or not is_excused(error):
                self._ending.note(error)

    async def _leave(self) -> None:
        """Withdraws the claim, and then releases what was given to a call that had no answer."""
        lease = self._roll.lease
        deleted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        lease.tidying.start(self._claim.withdraw(deleted))
        await asyncio.wait([deleted])
        if self._may_own:
            await insist(f"leave the workers of {self._terms.name}", self._release_unseen)

    async def _release_unseen(self) -> None:
        reply, _ = await self._claim.ask("assign", {}, Call())
        unseen = {decode(p["key"]) for p in reply.get("partitions", [])} - set(self._owned)
        await self._roll.lease.store.transact([delete_op(key) for key in unseen])

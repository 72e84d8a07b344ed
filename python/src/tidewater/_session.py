"""Sessions, for asyncio."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Self

from ._closing import Closing, Stint
from ._keys import TIMEOUT
from ._locks import Candidacy, Grant, work_while_held
from ._registrar import Registrar, Registration
from ._sharing import suffix_for
from ._views import Views
from ._waiting import Signal, log
from ._worker import GATHER, Assignment
from .errors import Closed, OutcomeUnknown, TimedOut

# Seconds for which a resignation may hold back the work's error, which a deadline would replace.
ERROR_WAITS = 1


class Session:
    """A service's presence in the store. It replaces a lease that is lost, until it is closed."""

    def __init__(self, registrar: Registrar, views: Views, open_ones: set["Session"]) -> None:
        self.views = views
        self._registrar, self._store, self._open_ones = registrar, registrar.store, open_ones
        self._leaders: set[Candidacy] = set()
        # By election, the deletion of the key of a `lead` that has ended.
        self._resigning: dict[str, list[asyncio.Future[None]]] = {}
        self._workers = 0
        self._work_ended = Signal()
        self._closing: Closing | None = None
        open_ones.add(self)

    def registration(self) -> Registration:
        """Returns the state of the session's keys."""
        return self._registrar.registration()

    async def acquire(
        self,
        name: str,
        value: str | None = None,
        *,
        shared: bool = False,
        limit: int | None = None,
        timeout: float | None = None,
    ) -> Grant:
        """Waits for a lock, in order of arrival and through any outage. Release the grant.

        Any number hold a `shared` lock at once, as readers whose writer is the plain lock. With a
        `limit` it is a semaphore. Such holders overlap, so refuse none for a lower token.

        Locks are not re-entrant. Names must not nest: "a" also waits for the holders of "a/b".
        """
        grant = await self._acquire(name, value, suffix_for(shared, limit), timeout, may_wait=True)
        assert grant
        return grant

    async def try_acquire(
        self,
        name: str,
        value: str | None = None,
        *,
        shared: bool = False,
        limit: int | None = None,
        timeout: float | None = TIMEOUT,
    ) -> Grant | None:
        """Takes a lock unless somebody holds it. `timeout` limits the wait for the store."""
        return await self._acquire(name, value, suffix_for(shared, limit), timeout, may_wait=False)

    @asynccontextmanager
    async def lock(
        self,
        name: str,
        *,
        shared: bool = False,
        limit: int | None = None,
        timeout: float | None = None,
    ) -> AsyncIterator[Grant]:
        """Is `acquire` for a block."""
        grant = await self.acquire(name, shared=shared, limit=limit, timeout=timeout)
        stint = Stint(self, grant.release).begin()
        try:
            yield grant
        finally:
            await stint.end()

    @asynccontextmanager
    async def try_lock(
        self,
        name: str,
        *,
        shared: bool = False,
        limit: int | None = None,
        timeout: float | None = TIMEOUT,
    ) -> AsyncIterator[Grant | None]:
        """Is `try_acquire` for a block, which gets None if somebody holds the lock."""
        grant = await self.try_acquire(name, shared=shared, limit=limit, timeout=timeout)
        stint = Stint(self, grant.release).begin() if grant else None
        try:
            yield grant
        finally:
            if stint:
                await stint.end()

    async def lead(
        self, name: str, work: Callable[[Grant], Awaitable[object]], value: str | None = None
    ) -> None:
        """Runs `work` each time that the session wins, and cancels it when the grant ends.

        It resigns and returns if `work` returns while it leads, or if the session is closed.
        """
        candidacy = self._stand(name, value)
        stint = Stint(self, partial(self._stand_down, candidacy)).begin()
        try:
            while grant := await self._next_tenure(candidacy):
                await self._serve_tenure(candidacy, work, grant)
                if grant._ends_leading():
                    await candidacy.resign()
                    return
        finally:
            await stint.end()

    async def assign(
        self,
        name: str,
        partitions: int,
        work: Callable[[int, Grant], Awaitable[object]],
        *,
        value: str = "",
        gather: float = GATHER,
    ) -> None:
        """Runs `work(number, grant)` in a task for each partition that the session owns.

        The task is cancelled when the partition is to move or its grant ends. The partition moves
        only once the task has ended. The first worker waits `gather` seconds for others.

        If some work returns unasked or raises, or the session is closed, `assign` stops the rest,
        waits for it, and does the same.
        """
        await self._assign(Assignment(name, partitions, work, value, gather))

    async def deregister(self, *, timeout: float | None = TIMEOUT) -> None:
        """Deletes the keys, so that no new work is sent here. Views and locks go on."""
        try:
            async with self._store.limit(timeout):
                await self._registrar.deregister()
        except TimedOut as error:
            raise OutcomeUnknown(f"the keys may still be there: {error}") from None

    async def close(self) -> None:
        """Stops the work of `lead` and `assign`, ends the other grants, and removes the keys.

        The lease is revoked once every grant is released. This waits up to a TTL for that work,
        and then up to a TTL for the revocation. Cancelling it ends only the wait. Inside `lead`,
        `assign` or a lock's block, the wait comes when that ends.
        """
        try:
            await self._begin_closing().wait()
        finally:
            await self.views.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _begin_closing(self) -> Closing:
        if not self._closing:
            self._registrar.begin_closing()
            for candidacy in self._leaders:
                candidacy.end_grant()
            self._closing = Closing([self], self._leave())
        return self._closing

    async def _leave(self) -> None:
        try:
            async with asyncio.timeout(self._registrar.ttl):
                while self._leaders or self._workers:
                    await self._work_ended.wait()
        except TimeoutError:
            log.warning("some work has not stopped, so its session is left to expire")
        await self._registrar.close_lease()
        self._open_ones.discard(self)

    async def _acquire(
        self, name: str, value: str | None, suffix: str, timeout: float | None, may_wait: bool
    ) -> Grant | None:
        candidacy = Candidacy(self._registrar, name, value, suffix)
        try:
            async with self._store.limit(timeout):
                # A try must not take that key for a holder's.
                if not may_wait and (ends := self._resigning.get(name)):
                    await asyncio.wait(ends, return_when="FIRST_COMPLETED")
                grant = await candidacy.win(may_wait)
        except BaseException:
            candidacy.withdraw()
            raise
        if not grant:
            # The caller's next try must not find this one ahead.
            await candidacy.resign()
        return grant

    def _stand(self, name: str, value: str | None) -> Candidacy:
        candidacy = Candidacy(self._registrar, name, value)
        self._leaders.add(candidacy)
        return candidacy

    async def _next_tenure(self, candidacy: Candidacy) -> Grant | None:
        try:
            return await candidacy.win()
        except Closed:
            return None

    async def _serve_tenure(
        self, candidacy: Candidacy, work: Callable[[Grant], Awaitable[object]], grant: Grant
    ) -> None:
        """Resigns if the work fails. A cancellation comes before that error, which is then logged."""
        caller = asyncio.current_task()
        assert caller
        cancellations = caller.cancelling()
        try:
            await work_while_held(work, grant)
        except Exception as error:
            if caller.cancelling() <= cancellations and grant.is_held():
                with suppress(asyncio.CancelledError):
                    await self._resign_after_failure(candidacy)
            if caller.cancelling() <= cancellations:
                raise
            log.warning("work on %s failed as it stopped", candidacy.name, exc_info=error)
            raise asyncio.CancelledError from error
        # The error of a last save is excused if the grant has ended.
        if caller.cancelling() > cancellations and not grant._ends_leading():
            raise asyncio.CancelledError

    async def _resign_after_failure(self, candidacy: Candidacy) -> None:
        """Waits briefly, since the error may end the program and leave the election held."""
        if ends := self._withdraw(candidacy):
            await asyncio.wait(ends, timeout=ERROR_WAITS, return_when="FIRST_COMPLETED")

    async def _assign(self, assignment: Assignment) -> None:
        self._workers += 1
        stint = Stint(self, self._stop_working).begin()
        try:
            await assignment.serve(self._registrar)
        finally:
            await stint.end()

    async def _stop_working(self) -> None:
        self._workers -= 1
        self._work_ended.notify()

    async def _stand_down(self, candidacy: Candidacy) -> None:
        self._withdraw(candidacy)
        self._leaders.discard(candidacy)
        self._work_ended.notify()

    def _withdraw(self, candidacy: Candidacy) -> list[asyncio.Future[None]]:
        name, ends = candidacy.name, candidacy.withdraw()

        def forget(_: object) -> None:
            if self._resigning.get(name) is ends:
                del self._resigning[name]

        for end in ends:
            self._resigning[name] = ends
            end.add_done_callback(forget)
        return ends

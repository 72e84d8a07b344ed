"""Sessions, for asyncio."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Self

from ._keys import TIMEOUT
from ._locks import Candidacy, Grant
from ._registrar import Registrar, Registration
from ._views import Views
from ._waiting import Signal, log
from .errors import Closed, OutcomeUnknown, TimedOut


class Session:
    """A service's presence in the store. It replaces a lease that is lost, until it is closed."""

    def __init__(self, registrar: Registrar, views: Views, open_ones: set["Session"]) -> None:
        self.views = views
        self._registrar, self._store, self._open_ones = registrar, registrar.store, open_ones
        self._leaders: set[Candidacy] = set()
        self._leader_left = Signal()
        open_ones.add(self)

    def registration(self) -> Registration:
        """Returns the state of the session's keys."""
        return self._registrar.registration()

    async def acquire(
        self, name: str, value: str | None = None, *, timeout: float | None = None
    ) -> Grant:
        """Waits for a lock, in order of arrival and through any outage. Release the grant.

        Locks are not re-entrant. Names must not nest: "a" also waits for the holders of "a/b".
        """
        grant = await self._acquire(name, value, timeout, may_wait=True)
        assert grant
        return grant

    async def try_acquire(
        self, name: str, value: str | None = None, *, timeout: float | None = TIMEOUT
    ) -> Grant | None:
        """Takes a lock unless somebody holds it. `timeout` limits the wait for the store."""
        return await self._acquire(name, value, timeout, may_wait=False)

    @asynccontextmanager
    async def lock(self, name: str, *, timeout: float | None = None) -> AsyncIterator[Grant]:
        """Is `acquire` for a block."""
        grant = await self.acquire(name, timeout=timeout)
        try:
            yield grant
        finally:
            await grant.release()

    @asynccontextmanager
    async def try_lock(
        self, name: str, *, timeout: float | None = TIMEOUT
    ) -> AsyncIterator[Grant | None]:
        """Is `try_acquire` for a block, which gets None if somebody holds the lock."""
        grant = await self.try_acquire(name, timeout=timeout)
        try:
            yield grant
        finally:
            if grant:
                await grant.release()

    async def lead(
        self, name: str, work: Callable[[Grant], Awaitable[object]], value: str | None = None
    ) -> None:
        """Runs `work` each time that the session wins, and cancels it when the grant ends.

        It resigns and returns if `work` returns while it leads, or if the session is closed.
        """
        candidacy = self._stand(name, value)
        try:
            while grant := await self._next_tenure(candidacy):
                await _work_while_held(work, grant)
                if grant._ends_leading():
                    await candidacy.resign()
                    return
        finally:
            self._stand_down(candidacy)

    async def deregister(self, *, timeout: float | None = TIMEOUT) -> None:
        """Deletes the keys, so that no new work is sent here. Views and locks go on."""
        try:
            async with self._store.limit(timeout):
                await self._registrar.deregister()
        except TimedOut as error:
            raise OutcomeUnknown(f"the keys may still be there: {error}") from None

    async def close(self) -> None:
        """Ends the work of each `lead`, and then removes the keys and passes every lock on.

        If that work has not returned within a TTL, the lease is left to expire instead.
        """
        self._registrar.begin_closing()
        for candidacy in self._leaders:
            candidacy.end_grant()
        try:
            async with asyncio.timeout(self._registrar.ttl):
                while self._leaders:
                    await self._leader_left.wait()
        except TimeoutError:
            log.warning("a leader's work has not stopped, so its session is left to expire")
        finally:
            lease = self._registrar.end_lease()
            self._open_ones.discard(self)
            await self.views.close()
        if lease and not self._leaders:
            await lease.revoke()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _acquire(
        self, name: str, value: str | None, timeout: float | None, may_wait: bool
    ) -> Grant | None:
        candidacy = Candidacy(self._registrar, name, value)
        try:
            async with self._store.limit(timeout):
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

    def _stand_down(self, candidacy: Candidacy) -> None:
        candidacy.withdraw()
        self._leaders.discard(candidacy)
        self._leader_left.notify()


async def _work_while_held(work: Callable[[Grant], Awaitable[object]], grant: Grant) -> None:
    """Runs the work in the caller's own task, so the lock cannot pass on before it has stopped."""

    async def cancel_at_end() -> None:
        await grant.wait_ended()
        tenure.reschedule(0)

    try:
        async with asyncio.timeout(None) as tenure:
            watcher = asyncio.create_task(cancel_at_end())
            try:
                with grant._excusing_its_end():
                    await work(grant)
            finally:
                watcher.cancel()
    except TimeoutError:
        if not tenure.expired():
            raise

"""Grants, and the candidacies that win them."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import Any

from . import _keys
from ._claim import Claim
from ._keys import TIMEOUT, Fence
from ._registrar import Registrar
from ._roll import Roll, Sighting
from ._waiting import log, pause
from ._wire import EXHAUSTED, NOT_FOUND, Json, check_name, encode, put_op
from .errors import Fenced, OutcomeUnknown, Rejected, Stopped, TimedOut


def is_excused(error: Exception) -> bool:
    """Tells whether these are only failures of calls, which may end work that is to stop anyway."""
    if isinstance(error, ExceptionGroup):
        return all(map(is_excused, error.exceptions))
    return isinstance(error, (Fenced, OutcomeUnknown, Stopped, TimedOut))


class Grant:
    """One unbroken hold on a lock or a leadership. Once it has ended, it never comes back."""

    def __init__(self, candidacy: "Candidacy", roll: Roll, key: Sighting) -> None:
        # Rises from holder to holder. Send it with every write to another system.
        self.token = key.kv.create_revision
        self.fence = Fence(key.kv.key, self.token)
        self._candidacy, self._key, self._process = candidacy, key, os.getpid()
        self._has_ended = self._is_released = False
        self._following = roll.lease.tasks.start(roll.until_outdated([key]))
        roll.lease.add_holder(candidacy)

    def is_held(self) -> bool:
        """Ask before each step of work. It reads the clock, so it is right just after a pause."""
        # A forked child's copy would not hear of a release.
        if not self._key.is_certain() or os.getpid() != self._process:
            self._has_ended = True
        return not self._has_ended

    async def wait_ended(self) -> None:
        """Returns once the grant has ended."""
        while self.is_held():
            # The event loop's clock does not count a suspend.
            await asyncio.wait([self._following], timeout=min(self._key.time_left(), 1))

    async def put(self, key: str, value: str, *, timeout: float | None = TIMEOUT) -> int:
        """Puts a key if the lock is still held when the write commits, or raises Fenced."""
        return await self._write(_keys.put(key, value), timeout)

    async def delete(self, key: str, *, timeout: float | None = TIMEOUT) -> int:
        """Deletes a key if the lock is still held when the write commits, or raises Fenced."""
        return await self._write(_keys.delete(key), timeout)

    async def proclaim(self, value: str, *, timeout: float | None = TIMEOUT) -> int:
        """Changes the value that those who follow the election see."""
        return await self._write(put_op(self.fence.key, value, self._key.lease.id), timeout)

    async def release(self) -> None:
        """Passes the lock on. Call it after a doubt too.

        In an outage it returns after a TTL, and the release goes on in the background.
        """
        self._is_released = True
        # A later tenure of the same candidacy is not this grant's to end.
        if self._candidacy.grant is self:
            await self._candidacy.resign()

    def _ends_leading(self) -> bool:
        """Tells whether a leader's work has returned by choice, and not for losing the grant."""
        return self._is_released or self.is_held()

    @contextmanager
    def _excusing_its_end(self) -> Iterator[None]:
        """Lets a leader's work end with a failed call, if the grant has ended too."""
        try:
            yield
        except Exception as error:
            if self.is_held() or not is_excused(error):
                raise

    async def _write(self, operation: Json, timeout: float | None) -> int:
        try:
            return await _keys.write(self._key.lease.store, operation, self.fence, timeout)
        except Fenced:
            self._end()
            raise

    def _end(self) -> None:
        self._has_ended = True
        self._following.cancel()


class Candidacy:
    """Stands for a name, and queues again whenever its key or its lease is lost."""

    def __init__(
        self, registrar: Registrar, name: str, value: str | None, suffix: str = ""
    ) -> None:
        check_name(name)
        self._registrar, self.name, self._suffix = registrar, name, suffix
        planned = registrar.elections.get(name)
        self._value = planned or "" if value is None else value
        encode(self._value)
        if planned not in (None, self._value):
            raise ValueError(f"the session has joined {name!r} with the value {planned!r}")
        self._claim = registrar.entered.pop(name, None)
        self.grant: Grant | None = None

    async def win(self, may_wait: bool = True) -> Grant | None:
        """Returns the next grant: with the same token if the last one was only in doubt."""
        self.end_grant()
        while True:
            roll = await self._registrar.current_roll()
            if not self._claim or self._claim.lease is not roll.lease:
                self._claim = Claim(roll, self.name, self._value, self._suffix)
            turn = roll.lease.tasks.start(self._claim.take_turn(may_wait))
            ends: list[asyncio.Future[Any]] = [turn, self._registrar.closing]
            try:
                await asyncio.wait(ends, return_when="FIRST_COMPLETED")
                if roll.lease.has_ended or self._registrar.closing.done():
                    continue
                key = turn.result()
                self.grant = Grant(self, roll, key) if key else None
                return self.grant
            except Fenced:
                self.withdraw()
            except Rejected as error:
                if not may_wait or error.code not in (EXHAUSTED, NOT_FOUND):
                    raise
                log.warning("cannot yet stand for %s: %s", self.name, error)
                await pause(1)
            finally:
                turn.cancel()

    def end_grant(self) -> None:
        if self.grant:
            self.grant._end()

    def withdraw(self) -> list[asyncio.Future[None]]:
        """Begins to give up the place. That is over when any of the returned futures is done."""
        self.end_grant()
        claim, self._claim = self._claim, None
        if not claim:
            return []
        deleted = asyncio.get_running_loop().create_future()
        claim.lease.remove_holder(self)
        return [deleted, claim.lease.tidying.start(claim.withdraw(deleted))]

    async def resign(self) -> None:
        if ends := self.withdraw():
            await asyncio.wait(ends, timeout=self._registrar.ttl, return_when="FIRST_COMPLETED")


async def work_while_held(work: Callable[[Grant], Awaitable[object]], grant: Grant) -> None:
    """Waits for the work even when cancelled, so the lock cannot pass on before it has stopped."""

    async def perform() -> None:
        with grant._excusing_its_end():
            await work(grant)

    async def cancel_at_end() -> None:
        await grant.wait_ended()
        working.cancel()

    # A TaskGroup can leave its task marked as cancelled, which must not pass for the caller's wish.
    working, watcher = asyncio.create_task(perform()), asyncio.create_task(cancel_at_end())
    caller = asyncio.current_task()
    assert caller
    cancellations = caller.cancelling()
    try:
        await working
    except asyncio.CancelledError:
        if not working.cancelled():
            working.result()
        if caller.cancelling() > cancellations or not watcher.done():
            raise
    finally:
        watcher.cancel()

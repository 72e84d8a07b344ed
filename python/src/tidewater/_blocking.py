"""The blocking classes. Each wraps its namesake for asyncio, and any thread may use it."""

import asyncio
import inspect
import logging
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from contextvars import Context
from functools import partial
from threading import Event, Thread
from typing import Self, cast

from . import aio
from ._client import STALE_AFTER, TTL
from ._closing import Stint
from ._keys import TIMEOUT, Fence
from ._locks import Candidacy
from ._loop import Loop
from ._registrar import Registration
from ._store import Password
from ._threads import WorkThreads
from ._tls import Tls
from ._views import Snapshot
from ._worker import GATHER, Assignment
from .errors import Closed, Stopped

log = logging.getLogger("tidewater")


def _check_blocking(function: object) -> None:
    if inspect.iscoroutinefunction(function):
        raise TypeError("a coroutine function needs tidewater.aio.Client")


class Grant:
    """One unbroken hold on a lock or a leadership. Once it has ended, it never comes back."""

    def __init__(self, loop: Loop, inner: aio.Grant) -> None:
        self._loop, self._inner = loop, inner
        self.token: int = inner.token
        self.fence: Fence = inner.fence

    def is_held(self) -> bool:
        """Ask before each step of work. It reads the clock, so it is right just after a pause."""
        return self._inner.is_held()

    def wait_ended(self, timeout: float | None = None, *, stop: Event | None = None) -> bool:
        """Waits for the grant to end, and tells whether it has."""
        with suppress(TimeoutError, Stopped, Closed):
            self._loop.run(lambda: asyncio.wait_for(self._inner.wait_ended(), timeout), stop)
        return not self.is_held()

    def put(self, key: str, value: str, *, timeout: float | None = TIMEOUT) -> int:
        """Puts a key if the lock is still held when the write commits, or raises Fenced."""
        return self._loop.run(lambda: self._inner.put(key, value, timeout=timeout))

    def delete(self, key: str, *, timeout: float | None = TIMEOUT) -> int:
        """Deletes a key if the lock is still held when the write commits, or raises Fenced."""
        return self._loop.run(lambda: self._inner.delete(key, timeout=timeout))

    def proclaim(self, value: str, *, timeout: float | None = TIMEOUT) -> int:
        """Changes the value that those who follow the election see."""
        return self._loop.run(lambda: self._inner.proclaim(value, timeout=timeout))

    def release(self) -> None:
        """Passes the lock on. In an outage it returns after a TTL, and goes on in the background."""
        self._loop.clean_up(self._inner.release)


class _Partition(Grant):
    """A grant whose thread may be one of hundreds."""

    def is_held(self) -> bool:
        self._loop.starvation.make_way()
        return super().is_held()


class View:
    """One key or prefix, kept current in the background."""

    def __init__(self, loop: Loop, inner: aio.View) -> None:
        self._loop, self._inner = loop, inner

    def snapshot(self) -> Snapshot:
        """Returns the latest state without waiting, even in an outage."""
        return self._inner.snapshot()

    def on_change(self, callback: Callable[[Snapshot], object]) -> Callable[[], None]:
        """Calls back now, after changes, and when the view turns stale or fresh.

        A client's callbacks run one at a time, and a slow one skips to the latest state. The
        returned function stops the calls.
        """
        _check_blocking(callback)

        def call(snapshot: Snapshot) -> None:
            try:
                callback(snapshot)
            except BaseException:
                # SystemExit would stop the event loop, and no asyncio future takes StopIteration.
                log.exception("a view's callback failed")

        async def deliver(snapshot: Snapshot) -> None:
            await self._loop.callbacks.run(lambda: call(snapshot))

        def cancel() -> None:
            with suppress(Closed):
                self._loop.call(cancel_inner)

        cancel_inner = self._loop.call(lambda: self._inner.on_change(deliver))
        return cancel


class Views:
    """Views that begin at one revision and share a watch. Index it by name."""

    def __init__(self, loop: Loop, inner: aio.Views) -> None:
        self._loop, self._inner = loop, inner

    def __getitem__(self, name: str) -> View:
        return View(self._loop, self._inner[name])

    def close(self) -> None:
        """Stops following. The views keep their contents, and turn stale."""
        self._loop.clean_up(self._inner.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


async def _release(grant: aio.Grant | None) -> None:
    if grant:
        await grant.release()


class Session:
    """A service's presence in the store. It replaces a lease that is lost, until it is closed."""

    def __init__(self, loop: Loop, inner: aio.Session) -> None:
        self._loop, self._inner = loop, inner
        self.views = Views(loop, inner.views)

    def registration(self) -> Registration:
        """Returns the state of the session's keys."""
        return self._inner.registration()

    def acquire(
        self,
        name: str,
        value: str | None = None,
        *,
        shared: bool = False,
        limit: int | None = None,
        timeout: float | None = None,
        stop: Event | None = None,
    ) -> Grant:
        """Waits for a lock, in order of arrival and through any outage. Release the grant.

        It is a reader's lock if it is `shared`, and a semaphore if it has a `limit`.
        """
        grant = self._loop.run(
            lambda: self._inner.acquire(name, value, shared=shared, limit=limit, timeout=timeout),
            stop,
            _release,
        )
        return Grant(self._loop, grant)

    def try_acquire(
        self,
        name: str,
        value: str | None = None,
        *,
        shared: bool = False,
        limit: int | None = None,
        timeout: float | None = TIMEOUT,
    ) -> Grant | None:
        """Takes a lock unless somebody holds it. `timeout` limits the wait for the store."""
        grant = self._loop.run(
            lambda: self._inner.try_acquire(
                name, value, shared=shared, limit=limit, timeout=timeout
            ),
            undo=_release,
        )
        return Grant(self._loop, grant) if grant else None

    @contextmanager
    def lock(
        self,
        name: str,
        *,
        shared: bool = False,
        limit: int | None = None,
        timeout: float | None = None,
        stop: Event | None = None,
    ) -> Iterator[Grant]:
        """Is `acquire` for a block."""
        take = partial(self._inner.acquire, name, shared=shared, limit=limit, timeout=timeout)
        yield from cast(Iterator[Grant], self._block(take, stop))

    @contextmanager
    def try_lock(
        self,
        name: str,
        *,
        shared: bool = False,
        limit: int | None = None,
        timeout: float | None = TIMEOUT,
    ) -> Iterator[Grant | None]:
        """Is `try_acquire` for a block, which gets None if somebody holds the lock."""
        take = partial(self._inner.try_acquire, name, shared=shared, limit=limit, timeout=timeout)
        yield from self._block(take, None)

    def _block(
        self, take: Callable[[], Awaitable[aio.Grant | None]], stop: Event | None
    ) -> Iterator[Grant | None]:
        """A signal can come at any call, so the grant is never out of reach of the `finally`.

        If one comes between the `with` statement and this generator, that runs when it is dropped.
        """
        loop, grant = self._loop, None

        async def take_grant() -> aio.Grant | None:
            nonlocal grant
            grant = await take()
            return grant

        stint = Stint(self._inner, lambda: _release(grant))
        try:
            if taken := loop.run(take_grant, stop):
                stint.begin()
            yield Grant(loop, taken) if taken else None
        finally:
            try:
                loop.clean_up(stint.end)
            except BaseException:
                loop.start(stint.end)
                raise

    def lead(
        self,
        name: str,
        work: Callable[[Grant], object],
        value: str | None = None,
        *,
        stop: Event | None = None,
    ) -> None:
        """Calls `work` on this thread each time that the session wins.

        `work` must return once the grant ends or `stop` is set. `lead` resigns and returns if
        `work` returns while it leads, if `stop` is set, or if the session is closed.
        """
        _check_blocking(work)
        loop, inner = self._loop, self._inner
        candidacies: list[Candidacy] = []

        async def stand_down() -> None:
            for candidacy in candidacies:
                await inner._stand_down(candidacy)

        def next_tenure() -> aio.Grant | None:
            with suppress(Stopped, Closed):
                grant = loop.run(candidacies[0].win, stop)
                return None if stop and stop.is_set() else grant
            return None

        def resign() -> None:
            with suppress(Stopped, Closed):
                loop.run(candidacies[0].resign, stop)

        # As in `_block`, no signal can keep the place from being given up.
        stint = Stint(inner, stand_down)
        try:
            loop.call(lambda: candidacies.append(inner._stand(name, value)))
            stint.begin()
            while grant := next_tenure():
                try:
                    with grant._excusing_its_end():
                        work(Grant(loop, grant))
                except BaseException:
                    if grant.is_held():
                        loop.clean_up(lambda: inner._resign_after_failure(candidacies[0]))
                    raise
                if grant._ends_leading():
                    return resign()
        finally:
            try:
                loop.clean_up(stint.end)
            except BaseException:
                loop.start(stint.end)
                raise

    def assign(
        self,
        name: str,
        partitions: int,
        work: Callable[[int, Grant, Event], object],
        *,
        value: str = "",
        gather: float = GATHER,
        stop: Event | None = None,
    ) -> None:
        """Calls `work(number, grant, stopping)` on a thread for each partition that it owns.

        `work` must return once `stopping` is set or the grant has ended, and the partition moves
        only then. The first worker waits `gather` seconds for others.

        If some work returns unasked or raises, `stop` is set, or the session is closed, `assign`
        stops the rest, waits for it, and returns or raises the same.
        """
        _check_blocking(work)
        loop, inner = self._loop, self._inner
        with WorkThreads(loop, stop) as threads, suppress(Stopped, Closed):

            async def on_thread(number: int, grant: aio.Grant) -> None:
                await threads.run(lambda stopping: work(number, _Partition(loop, grant), stopping))

            assignment = Assignment(
                name, partitions, on_thread, value, gather, raises_failure_if_cancelled=True
            )
            loop.run(lambda: inner._assign(assignment), stop)

    def deregister(self, *, timeout: float | None = TIMEOUT) -> None:
        """Deletes the keys, so that no new work is sent here. Views and locks go on."""
        self._loop.run(lambda: self._inner.deregister(timeout=timeout))

    def close(self) -> None:
        """Ends every grant, and revokes the lease once all are released. See `aio.Session.close`."""
        self._loop.clean_up(self._inner.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Client:
    """A cluster's client. It connects at its first call, and does its work on one thread.

    `endpoints` is a list, or one text with commas. A `password` that is a function is called at
    each login. A view is stale if it was last known to be current `stale_after` seconds ago.
    `fixed_endpoints` keeps it from falling back on other nodes that the cluster names.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        tls: Tls | None = None,
        user: str | None = None,
        password: Password | None = None,
        stale_after: float = STALE_AFTER,
        fixed_endpoints: bool = False,
    ) -> None:
        self._inner = aio.Client(
            endpoints,
            tls=tls,
            user=user,
            password=password,
            stale_after=stale_after,
            fixed_endpoints=fixed_endpoints,
        )
        self._loop = Loop()
        # CPython 3.12.0 to 3.12.2 start no thread once the main one has returned.
        self._loop.callbacks.start()
        self._inner._nodes.start_threads()

    def join(
        self,
        *,
        ttl: int = TTL,
        keys: Mapping[str, str] | None = None,
        follow: Sequence[str] = (),
        patient: bool = False,
        elections: Mapping[str, str] | None = None,
        timeout: float | None = None,
        stop: Event | None = None,
    ) -> Session:
        """Opens a session with its keys, its views and its places in elections, in two round trips.

        `elections` has the value that observers see for each name. Call `lead` for each, or the
        session may hold a leadership and do nothing with it.
        """
        session = self._loop.run(
            lambda: self._inner.join(
                ttl=ttl,
                keys=keys,
                follow=follow,
                patient=patient,
                elections=elections,
                timeout=timeout,
            ),
            stop,
            aio.Session.close,
        )
        return Session(self._loop, session)

    def follow(
        self,
        names: Sequence[str],
        *,
        patient: bool = False,
        timeout: float | None = None,
        stop: Event | None = None,
    ) -> Views:
        """Keeps views without a session. A name that ends in a slash is a prefix.

        The changes of `patient` views may come up to 3 s late, in fewer packets.
        """
        views = self._loop.run(
            lambda: self._inner.follow(names, patient=patient, timeout=timeout),
            stop,
            aio.Views.close,
        )
        return Views(self._loop, views)

    def get(self, key: str, *, timeout: float | None = TIMEOUT) -> str | None:
        """Returns a key's latest value, or None if it is absent."""
        return self._loop.run(lambda: self._inner.get(key, timeout=timeout))

    def put(
        self, key: str, value: str, *, fence: Fence | None = None, timeout: float | None = TIMEOUT
    ) -> int:
        """Puts a key that has no lease, and returns the revision."""
        return self._loop.run(lambda: self._inner.put(key, value, fence=fence, timeout=timeout))

    def delete(
        self, key: str, *, fence: Fence | None = None, timeout: float | None = TIMEOUT
    ) -> int:
        """Deletes a key if it is there, and returns the store's revision."""
        return self._loop.run(lambda: self._inner.delete(key, fence=fence, timeout=timeout))

    def close(self) -> None:
        """Closes the client's sessions, views and connections, and ends its thread."""
        try:
            self._loop.clean_up(self._inner.close)
        finally:
            if (closing := self._inner._closing) and closing.task.done():
                self._loop.close()
            else:
                # The wait was interrupted, or the caller is work that the closing waits for.
                Thread(target=Context().run, args=[self._finish_closing], daemon=True).start()

    def _finish_closing(self) -> None:
        self._loop.clean_up(self._inner.close)
        self._loop.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

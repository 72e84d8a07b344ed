"""The clock, pauses, wake-ups and background tasks. All times are in seconds."""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeVar

from .errors import Closed, TidewaterError

T = TypeVar("T")
log = logging.getLogger("tidewater")


def now() -> float:
    """Reads a clock that counts a suspend of the machine, where the system has one."""
    clock = getattr(time, "CLOCK_BOOTTIME", None)
    return time.monotonic() if clock is None else time.clock_gettime(clock)


async def pause(longest: float = 0.5) -> None:
    await asyncio.sleep(random.uniform(longest / 5, longest))


class Backoff:
    """Pauses that grow, up to 4 s, for as long as each follows soon after the last."""

    def __init__(self) -> None:
        self._longest, self._ended_at = 0.25, now()

    async def pause(self) -> None:
        self._longest = min(2 * self._longest, 4) if now() < self._ended_at + 1 else 0.25
        await pause(self._longest)
        self._ended_at = now()


async def insist(what: str, step: Callable[[], Awaitable[T]]) -> T:
    """Tries until the step succeeds or the client is closed. It logs "cannot `what`"."""
    backoff = Backoff()
    while True:
        try:
            return await step()
        except Closed:
            raise
        except TidewaterError as error:
            log.warning("cannot %s: %s", what, error)
        except Exception:
            log.exception("cannot %s", what)
        await backoff.pause()


class Signal:
    """Wakes those who wait for some state to change. They look at that state again."""

    def __init__(self) -> None:
        self._waiters: set[asyncio.Future[None]] = set()

    def notify(self) -> None:
        while self._waiters:
            self._waiters.pop().set_result(None)

    async def wait(self, longest: float | None = None) -> None:
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.add(waiter)
        try:
            await asyncio.wait([waiter], timeout=longest)
        finally:
            self._waiters.discard(waiter)


class Interruptible:
    """Blocks of code in which `interrupt` raises TimeoutError."""

    def __init__(self) -> None:
        self._deadlines: set[asyncio.Timeout] = set()

    @asynccontextmanager
    async def block(self) -> AsyncIterator[None]:
        async with asyncio.timeout(None) as deadline:
            self._deadlines.add(deadline)
            try:
                yield
            finally:
                self._deadlines.discard(deadline)

    def interrupt(self) -> None:
        while self._deadlines:
            self._deadlines.pop().reschedule(0)


class Tasks:
    """Background tasks that are cancelled together."""

    def __init__(self) -> None:
        self._running: set[asyncio.Task[Any]] = set()
        self.is_cancelled = False

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._running.add(task)
        task.add_done_callback(self._forget)
        if self.is_cancelled:
            task.cancel()
        return task

    def repeat(self, what: str, step: Callable[[], Awaitable[None]]) -> asyncio.Task[None]:
        """Runs a step again and again. A failure is logged as "cannot `what`"."""

        async def run() -> None:
            with suppress(Closed):
                while True:
                    await insist(what, step)

        return self.start(run())

    def cancel(self, spares_caller: bool = False) -> None:
        self.is_cancelled = True
        for task in self._running:
            if not (spares_caller and task is asyncio.current_task()):
                task.cancel()

    def _forget(self, task: asyncio.Task[Any]) -> None:
        self._running.discard(task)
        error = None if task.cancelled() else task.exception()
        if error and not isinstance(error, TidewaterError):
            log.error("a background task failed", exc_info=error)

"""The thread on which a blocking client runs the asyncio one.

It shares no lock with its callers. A signal can come while the main thread holds one, and its
handler may then wait for this thread, or raise and leave the lock taken.
"""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any, Generic, TypeVar

from ._errands import Errands
from ._starvation import Starvation
from ._waiting import Tasks, log
from .errors import Closed, Stopped, TidewaterError

T = TypeVar("T")
# Seconds between two looks at a caller's stop event.
STOP_POLL = 0.05


def wait(ended: SimpleQueue[None], stop: threading.Event | None) -> bool:
    """Returns False if `stop` is set first."""
    while True:
        with suppress(Empty):
            ended.get(timeout=STOP_POLL if stop else None)
            return True
        if stop and stop.is_set():
            return False


class _Job(Generic[T]):
    """One caller's coroutine. Its methods run on the loop."""

    def __init__(
        self,
        loop: "Loop",
        work: Callable[[], Awaitable[T]],
        undo: Callable[[T], Awaitable[None]] | None,
    ) -> None:
        self._loop, self._work, self._undo = loop, work, undo
        self._has_begun = self._is_abandoned = False
        self._task: asyncio.Future[T] | None = None
        self.ended: SimpleQueue[None] = SimpleQueue()
        self.results: list[T] = []
        self.errors: list[BaseException] = []

    def begin(self) -> None:
        if not (self._has_begun or self._loop.is_closed):
            self._has_begun, self._task = True, asyncio.ensure_future(self._work())
            self._task.add_done_callback(self._finish)

    def cancel(self) -> None:
        if self._task:
            self._task.cancel()

    def abandon(self) -> None:
        self._is_abandoned = True
        self.cancel()
        if self._undo and self.results:
            asyncio.ensure_future(self._undo(self.results.pop()))
        if self.errors and not isinstance(error := self.errors.pop(), TidewaterError):
            log.error("an interrupted call failed", exc_info=error)

    def _finish(self, task: asyncio.Future[T]) -> None:
        # Freeing a task runs code that would swallow a Ctrl-C, so the caller's thread must not.
        self._task = None
        if task.cancelled():
            pass
        elif error := task.exception():
            self.errors.append(error)
        else:
            self.results.append(task.result())
        if self._is_abandoned:
            self.abandon()
        self.ended.put(None)


class Loop:
    def __init__(self) -> None:
        # Callbacks have a thread of their own, so that a slow one delays no renewal.
        self.callbacks = Errands("tidewater-callbacks", delays_exit=True)
        self._loop, self._process = asyncio.new_event_loop(), os.getpid()
        self.is_closed = False
        self._jobs: set[_Job[Any]] = set()
        self._unawaited = Tasks()
        self.starvation = Starvation(self._soon_unless_closed)
        self._thread = threading.Thread(target=self._serve, name="tidewater", daemon=True)
        self._thread.start()

    def run(
        self,
        work: Callable[[], Awaitable[T]],
        stop: threading.Event | None = None,
        undo: Callable[[T], Awaitable[None]] | None = None,
        may_cancel: bool = True,
    ) -> T:
        """Waits for a coroutine. `undo` gets a result that comes after a KeyboardInterrupt."""
        job = _Job(self, work, undo)
        try:
            self._jobs.add(job)
            self._soon(job.begin)
            if not wait(job.ended, stop):
                self._soon(job.cancel)
                wait(job.ended, None)
            if job.results:
                return job.results[0]
            if job.errors:
                raise job.errors.pop()
            raise Stopped() if stop and stop.is_set() else Closed("the client is closed")
        except BaseException:
            with suppress(Closed):
                self._soon(job.abandon if may_cancel else job.begin)
            raise
        finally:
            self._jobs.discard(job)

    def start(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Begins work, and does not wait for it."""
        self._soon_unless_closed(lambda: self.is_closed or self._unawaited.start(work()))

    def clean_up(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Is `run` for work that must go on after a KeyboardInterrupt, which ends only the wait."""
        # The garbage collector can end a lock's block on any thread.
        if threading.get_ident() == self._thread.ident:
            return self.start(work)
        with suppress(Closed):
            self.run(work, may_cancel=False)

    def call(self, function: Callable[[], T]) -> T:
        async def work() -> T:
            return function()

        return self.run(work)

    def close(self) -> None:
        def stop() -> None:
            if not self.is_closed:
                self.is_closed = True
                self._loop.stop()

        with suppress(Closed):
            self._soon(stop)
            self._thread.join()

    def _soon_unless_closed(self, function: Callable[[], object]) -> None:
        with suppress(Closed):
            self._soon(function)

    def _soon(self, function: Callable[[], object]) -> None:
        if os.getpid() != self._process:
            raise Closed("a client does not survive a fork: make one in the child process")
        # asyncio raises that once the loop is closed.
        with suppress(RuntimeError):
            if not self.is_closed:
                self._loop.call_soon_threadsafe(function)
                return
        raise Closed("the client is closed")

    def _serve(self) -> None:
        # Leaving the runner cancels the remaining tasks.
        with asyncio.Runner(loop_factory=lambda: self._loop):
            self._loop.run_forever()
        for job in self._jobs.copy():
            job.ended.put(None)
        self.callbacks.close()

"""The thread on which a blocking client runs the asyncio one."""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from typing import TypeVar

from ._errands import Errands
from .errors import Closed, Stopped

T = TypeVar("T")
# Seconds between two looks at a caller's stop event.
STOP_POLL = 0.05


class Loop:
    def __init__(self) -> None:
        # Callbacks have a thread of their own, so that a slow one delays no renewal.
        self.callbacks = Errands("tidewater-callbacks", delays_exit=True)
        self._loop, self._process = asyncio.new_event_loop(), os.getpid()
        self._mutex, self.is_closed = threading.RLock(), False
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
        outcome: Future[T] = Future()
        tasks: list[asyncio.Future[T]] = []

        def begin() -> None:
            tasks.append(asyncio.ensure_future(work()))
            tasks[0].add_done_callback(finish)

        def finish(task: asyncio.Future[T]) -> None:
            if task.cancelled():
                is_stopped = stop and stop.is_set()
                outcome.set_exception(Stopped() if is_stopped else Closed("the client is closed"))
            elif error := task.exception():
                outcome.set_exception(error)
            else:
                outcome.set_result(task.result())

        def abandon() -> None:
            for task in tasks:
                task.cancel()
                task.add_done_callback(undo_if_done)

        def begin_unless_begun() -> None:
            if not tasks:
                begin()

        def undo_if_done(task: asyncio.Future[T]) -> None:
            if undo and not task.cancelled() and not task.exception():
                asyncio.ensure_future(undo(task.result()))

        try:
            self._soon(begin)
            while stop and not wait([outcome], STOP_POLL).done:
                if stop.is_set():
                    self._soon(lambda: tasks[0].cancel())
                    break
            wait([outcome])
        except BaseException:
            with suppress(Closed):
                self._soon(abandon if may_cancel else begin_unless_begun)
            raise
        return outcome.result()

    def clean_up(self, work: Callable[[], Awaitable[None]]) -> None:
        """Is `run` for work that must go on after a KeyboardInterrupt, which ends only the wait."""
        with suppress(Closed):
            self.run(work, may_cancel=False)

    def call(self, function: Callable[[], T]) -> T:
        async def work() -> T:
            return function()

        return self.run(work)

    def close(self) -> None:
        with suppress(Closed):
            with self._mutex:
                self._soon(self._loop.stop)
                self.is_closed = True
            self._thread.join()

    def _soon(self, function: Callable[[], object]) -> None:
        if os.getpid() != self._process:
            raise Closed("a client does not survive a fork: make one in the child process")
        with self._mutex:
            if self.is_closed:
                raise Closed("the client is closed")
            self._loop.call_soon_threadsafe(function)

    def _serve(self) -> None:
        # Leaving the runner cancels the remaining tasks, which wakes their callers.
        with asyncio.Runner(loop_factory=lambda: self._loop):
            self._loop.run_forever()
        self.callbacks.close()

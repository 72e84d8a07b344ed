"""A thread for the blocking calls of an event loop.

A ThreadPoolExecutor will not do: it refuses all work once the main thread has returned, and the
loop's own may have a backlog of the program's.
"""

import asyncio
import atexit
import os
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from threading import Lock, Thread
from typing import TypeVar

T = TypeVar("T")


class Errands:
    """Runs functions one at a time. Once it is in use, only the event loop's thread may call it."""

    def __init__(self, name: str, *, delays_exit: bool = False) -> None:
        """With `delays_exit`, the program's exit waits for a function that has begun."""
        self._name, self._delays_exit, self._has_started = name, delays_exit, False
        self._busy, self._process = Lock(), os.getpid()
        self._queue: SimpleQueue[Callable[[], None] | None] = SimpleQueue()

    def start(self) -> None:
        if not self._has_started:
            Thread(target=self._serve, name=self._name, daemon=True).start()
            self._has_started = True
            if self._delays_exit:
                atexit.register(self._stop_between_errands)

    def run(self, function: Callable[[], T]) -> asyncio.Future[T]:
        outcome: Future[T] = Future()

        def perform() -> None:
            if outcome.set_running_or_notify_cancel():
                try:
                    outcome.set_result(function())
                except Exception as error:  # noqa: BLE001 - The caller gets it.
                    outcome.set_exception(error)

        self.start()
        self._queue.put(perform)
        return asyncio.wrap_future(outcome)

    def close(self) -> None:
        self._queue.put(None)

    def _serve(self) -> None:
        while errand := self._queue.get():
            with self._busy:
                errand()
        atexit.unregister(self._stop_between_errands)

    def _stop_between_errands(self) -> None:
        # A forked child has the lock, but not the thread that would release it.
        if os.getpid() == self._process:
            self._busy.acquire()

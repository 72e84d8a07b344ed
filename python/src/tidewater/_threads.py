"""Blocking work that tasks on the client's loop start and stop."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import copy_context
from threading import Event, Thread
from typing import Self

from ._locks import is_excused
from ._loop import Loop
from .errors import Closed, Stopped


class _Escape(Exception):
    """Carries what a thread raised past the event loop, which a SystemExit would stop."""


class WorkThreads:
    """Leaving its block waits for the threads, and raises what one of them did."""

    def __init__(self, loop: Loop, stop: Event | None) -> None:
        self._loop, self._stop = loop, stop or Event()
        self._threads: set[Thread] = set()

    async def run(self, work: Callable[[Event], object]) -> None:
        """Runs work on a new thread. A cancellation sets its event, and waits for it to return."""
        stopping = Event()
        outcome: Future[BaseException | None] = Future()

        def perform() -> None:
            try:
                work(stopping)
                outcome.set_result(None)
            except BaseException as error:  # noqa: BLE001 - `assign` raises it again.
                outcome.set_result(error)

        # The context tells a `close` that it is this work which calls it.
        thread = Thread(
            target=copy_context().run, args=[perform], name="tidewater-work", daemon=True
        )
        thread.start()
        self._threads.add(thread)
        returned = asyncio.wrap_future(outcome)
        while not returned.done():
            try:
                await asyncio.wait([returned])
            except asyncio.CancelledError:
                stopping.set()
                # A closed client releases nothing more, and must not hang on work that is stuck.
                if self._loop.is_closed:
                    raise
        self._threads.discard(thread)
        error = returned.result()
        # From work that was not told to stop, these must not pass for the end of `assign` itself.
        is_own_end = isinstance(error, Stopped) and not (stopping.is_set() or self._stop.is_set())
        if isinstance(error, Exception) and is_excused(error) and not is_own_end:
            raise error
        if isinstance(error, Closed) and stopping.is_set():
            raise error
        if error:
            raise _Escape(error)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        for thread in self._threads.copy():
            thread.join()
        if isinstance(error, _Escape):
            raised: BaseException = error.args[0]
            raise raised from raised.__cause__

"""A closing that no caller can cancel, and that no work waits for while it waits for that work."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Coroutine
from contextvars import ContextVar
from typing import Any, Self

# A task inherits these from its creator, and the blocking client's calls from their thread.
_stints: ContextVar[tuple["Stint", ...]] = ContextVar("tidewater_stints", default=())


def _callers_stints() -> list["Stint"]:
    return [stint for stint in _stints.get() if not stint.has_ended]


class Stint:
    """A lock's block, or a call of `lead` or `assign`."""

    def __init__(self, session: object, give_back: Callable[[], Awaitable[None]]) -> None:
        self.session, self._give_back = session, give_back
        self.has_ended = False
        self.put_off: set[Closing] = set()

    def begin(self) -> Self:
        """Call it on the task or thread that works."""
        _stints.set((*_callers_stints(), self))
        return self

    async def end(self) -> None:
        """Gives back what the work held, and waits for any closing that the work asked for."""
        self.has_ended = True
        await self._give_back()
        for closing in self.put_off:
            await closing.wait()


class Closing:
    """The task that closes some sessions."""

    def __init__(self, sessions: Collection[object], steps: Coroutine[Any, Any, None]) -> None:
        self._sessions, self.task = sessions, asyncio.create_task(steps)

    async def wait(self) -> None:
        """Waits for the task. Work of those sessions does so only when its stint ends."""
        own = next((each for each in _callers_stints() if each.session in self._sessions), None)
        if own:
            own.put_off.add(self)
        await asyncio.wait([self.task], timeout=0 if own else None)

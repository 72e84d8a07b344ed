"""What claims that share a name have in common."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

MAX_LIMIT = 2**31 - 1


def check_count(what: str, count: int, most: int) -> None:
    if type(count) is not int or not 1 <= count <= most:
        raise ValueError(f"{what} is a whole number from 1 to {most}, not {count!r}")


def suffix_for(shared: bool, limit: int | None) -> str:
    """Returns the end of a claim's key, which tells the store with whom it shares the name."""
    if limit is None:
        return "+shared" if shared else ""
    if shared:
        raise ValueError("a lock is either shared or has a limit")
    check_count("a limit", limit, MAX_LIMIT)
    return f"+limit={limit}"


class Waiters:
    """A lease's claims that await admission.

    Of those in one queue only the oldest polls, since none is admitted before it. So a crowd of
    tasks keeps one connection busy, and not one each.
    """

    def __init__(self) -> None:
        self._done: dict[tuple[str, int], asyncio.Event] = {}

    @contextmanager
    def including(self, queue: str, token: int) -> Iterator[None]:
        self._done[queue, token] = done = asyncio.Event()
        try:
            yield
        finally:
            del self._done[queue, token]
            done.set()

    async def until_oldest(self, queue: str, token: int) -> None:
        while older := [each for each in self._done if each[0] == queue and each[1] < token]:
            await self._done[max(older)].wait()

"""Keeps hundreds of busy threads from starving the client's own.

That thread needs the interpreter back after each system call, and waits for it among all the others.
"""

import time
from collections.abc import Callable

from ._waiting import now

# Seconds for which the loop may leave a question unanswered before the threads make way.
STARVED_AFTER = 0.2
# Seconds for which it then has the interpreter to itself.
TURN = 0.1
# Seconds after which a loop that has not answered is held up by something else.
LONGEST_WAIT = 2


class Starvation:
    def __init__(self, on_loop: Callable[[Callable[[], None]], None]) -> None:
        self._on_loop = on_loop
        self._asked_at = self._answered_at = self._turn_ends = 0.0

    def make_way(self) -> None:
        """Sleeps while the loop is starved, and through its turn. Any thread may call it."""
        while now() < self._turn_ends or STARVED_AFTER < self._unanswered_for() < LONGEST_WAIT:
            time.sleep(TURN)
        if self._asked_at <= self._answered_at < now() - STARVED_AFTER:
            self._asked_at = now()
            self._on_loop(self._answer)

    def _unanswered_for(self) -> float:
        return now() - self._asked_at if self._asked_at > self._answered_at else 0

    def _answer(self) -> None:
        if self._unanswered_for() > STARVED_AFTER:
            self._turn_ends = now() + TURN
        self._answered_at = now()

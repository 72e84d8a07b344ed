"""The one budget for whatever a client does beyond its work, and the waits that are made of it.

Each knock, failed dial or move doubles it, and only answers bring it down again. So trouble makes a
fleet quieter, and cannot feed itself. All times are in seconds.
"""

LEAST, MOST = 0.1, 3.2
# Up to this, advice to move is taken at once.
EAGER = 0.4
LONGEST_PACE = 0.8
REFILLS_PER_LOAN = 10
RESCUES_PER_LOAN = 5
MOVES_PER_LOAN, REFILLS_PER_MOVE = 7, 2


class Patience:
    def __init__(self, random: float) -> None:
        """Takes a random number from 0 to 1, so that clients do not act together."""
        self.span, self._spread = LEAST, 1 + random / 4
        self._refilled_at = self._moved_at = float("-inf")
        # The TTL of each session that has gone unrenewed for half of it.
        self._late_ttls: dict[object, float] = {}
        # The refills until the next loan, and the extra renewals and moves that are left of the last.
        self._owed = self._rescues = self._moves = 0

    def spend(self) -> None:
        self.span = min(2 * self.span, MOST)

    def note_move(self, now: float) -> None:
        self._moved_at = now

    def refill(self, now: float) -> None:
        """At most once a second, since a move brings many answers and must not pay for itself."""
        if now >= self._refilled_at + 1:
            self.span, self._refilled_at = max(self.span * 0.9, LEAST), now
            self._owed = max(self._owed - 1, 0)

    def was_served(self) -> bool:
        return self._refilled_at > float("-inf")

    def begin_hurry(self, session: object, ttl: float) -> None:
        """Lends patience once. Waits that stayed short would feed the overload that made it late."""
        self.span = max(min(self.span, ttl / (4 if self._owed else 32)), LEAST)
        if not self._owed:
            self._owed, self._rescues = REFILLS_PER_LOAN, RESCUES_PER_LOAN
            self._moves = MOVES_PER_LOAN
        self._late_ttls[session] = ttl

    def take_rescue(self) -> bool:
        """Pays for a renewal beside a late one, since a TCP proxy looks like a live node."""
        self._rescues -= 1
        return self._rescues >= 0

    def borrow_move(self) -> bool:
        """Pays for a move from what is left of a late session's loan, if it can."""
        if not self._late_ttls or not self._moves:
            return False
        self._moves, self._owed = self._moves - 1, self._owed + REFILLS_PER_MOVE
        return True

    def end_hurry(self, session: object) -> None:
        self._late_ttls.pop(session, None)

    def hurried(self, wait: float, share: int = 16) -> float:
        """Shortens a wait to a share of a late session's TTL."""
        return min([wait, *(ttl / share for ttl in self._late_ttls.values())])

    def long(self) -> float:
        """The wait at a node that is known to be alive. That for a sign of life is the span."""
        return 10 * self.span * self._spread

    def pace(self) -> float:
        """The least time between two dials that a node accepts."""
        return self.hurried(min(self.span, LONGEST_PACE))

    def allows_move(self, now: float, has_no_leader: bool = False) -> bool:
        """Tells whether to leave a live node that does not serve."""
        if has_no_leader and self._late_ttls:
            return self.span < MOST or now >= self._moved_at + self.hurried(self.long(), 4)
        # A client that has yet to be served may spend its whole budget.
        if not self.was_served() and self.span < MOST:
            return True
        return self.span <= EAGER or now >= self._moved_at + self.long()

"""A grant is ended, as if by another thread, in the middle of `is_held`."""

from locks import Grant
from session import Lease
from store import now


class Interrupted(Lease):
    def is_safe(self) -> bool:
        grant.has_ended = True
        return True


grant = Grant("key", 1, Interrupted(1, 600, now(), []), now())
assert not grant.is_held()

"""Locks and elections, with the keys that Tidewater and etcd's Go client use."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from threading import Event

from etcd3gw.exceptions import Etcd3Exception
from session import Lease, Session
from store import (
    BRIEF,
    EXHAUSTED,
    LEASE_GONE,
    QUIET,
    Json,
    Stopped,
    Store,
    code_of,
    decode,
    encode,
    now,
    range_of,
    repeat,
)


@dataclass
class Grant:
    key: str
    # Rises from holder to holder. Send it with every write.
    token: int
    lease: Lease
    # When the last read that showed the key was sent. Renewals do not show that it is there.
    seen_at: float
    has_ended: bool = False

    def is_held(self) -> bool:
        """Ask before each step of work. Once this is false, it stays so."""
        if not self.lease.is_safe() or now() > self.seen_at + 2 * self.lease.ttl:
            self.has_ended = True
        return not self.has_ended

    def fence(self) -> Json:
        """A transaction with this comparison is applied only while the grant lasts."""
        return {"key": encode(self.key), "target": "CREATE", "create_revision": self.token}


class Candidacy:
    """A place in the line for a name, until the session closes. Have one for a name and session."""

    def __init__(self, session: Session, name: str, value: str = "") -> None:
        self._session, self._name, self._value = session, name, value
        self._first: Grant | None = None
        self._key_in_line = ""
        self._refusal: Etcd3Exception | None = None
        repeat(self._stand, session.closed)

    def wait(self, stop: Event) -> Grant:
        """Waits for the grant through any outage. Raises Stopped once `stop` is set."""
        while not (stop.wait(0.02) or self._session.closed.is_set()):
            if (grant := self._first) and grant.is_held():
                return grant
            if refusal := self._refusal:
                raise refusal
        raise Stopped

    def lead(self, work: Callable[[Grant], None], stop: Event) -> None:
        """Calls `work` for each tenure. It must return once the grant ends or `stop` is set."""
        try:
            while True:
                work(self.wait(stop))
        except Stopped:
            return

    def _stand(self) -> None:
        lease = self._session.lease
        key = f"{self._name}/{lease.id:x}"
        reply, sent = self._look(lease, key)
        line = reply["responses"][-1]["response_range"].get("kvs", [])
        keys = [kv["key"] for kv in line]
        if encode(key) not in keys:
            self._end()
            self._key_in_line = ""
            return
        self._key_in_line, place = key, keys.index(encode(key))
        if plain := [decode(kv["key"]) for kv in line[: place + 1] if not int(kv.get("lease", 0))]:
            self._end()
            text = f"{plain[0]} has no lease, and blocks the line until it is deleted"
            self._refusal = Etcd3Exception(text, text)
        else:
            self._refusal, token = None, int(line[place]["create_revision"])
            if place > 0 or not lease.is_safe():
                self._end()
            elif self._first and self._first.token == token and self._first.is_held():
                self._first.seen_at = sent
            else:
                self._end()
                self._first = Grant(key, token, lease, sent)
        # The first in line watches its own key, and looks again often, to resume after doubt.
        after = int(reply["header"]["revision"]) + 1
        watch = {"key": keys[max(place - 1, 0)], "start_revision": after, "filters": ["NOPUT"]}
        for response in self._session.store.watch([watch], QUIET if place else 1):
            if response.get("events"):
                self._end()
                return

    def _look(self, lease: Lease, key: str) -> tuple[Json, float]:
        """Reads the line. Only one who is not in it writes, since a write may be held back."""
        by_age = {"sort_target": "CREATE", "sort_order": "ASCEND"}
        look = {"request_range": range_of(f"{self._name}/") | by_age}
        request: Json = {"success": [look]}
        if key != self._key_in_line:
            self._end()
            # Safe to repeat: the key is put only if it is absent.
            request = {
                "compare": [{"key": encode(key), "target": "CREATE", "create_revision": 0}],
                "success": [lease.put(key, self._value), look],
                "failure": [look],
            }
        session, timeout = self._session, min(BRIEF, lease.ttl / 2)
        try:
            return session.store.call("kv/txn", request, session.closed, timeout)
        except Etcd3Exception as error:
            self._end()
            self._refusal = None if code_of(error) in (LEASE_GONE, EXHAUSTED) else error
            raise

    def _end(self) -> None:
        if self._first:
            self._first.has_ended = True


@contextmanager
def lock(store: Store, stop: Event, name: str, ttl: int = 10) -> Iterator[Grant]:
    """The lock has a lease of its own, so no late copy of a request can take it again."""
    with Session(store, stop, ttl) as session:
        yield Candidacy(session, name).wait(stop)

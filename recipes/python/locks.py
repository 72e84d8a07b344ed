"""Locks and elections, with the keys that Tidewater and etcd's Go client use."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from threading import Event

from etcd3gw.exceptions import Etcd3Exception
from session import Lease, Session
from store import QUIET, Json, Stopped, Store, encode, range_of, repeat


@dataclass
class Grant:
    key: str
    # Rises from holder to holder. Send it with every write.
    token: int
    lease: Lease
    has_ended: bool = False

    def is_held(self) -> bool:
        """Ask before each step of work. Once this is false, it stays so."""
        self.has_ended = self.has_ended or not self.lease.is_safe()
        return not self.has_ended

    def fence(self) -> Json:
        """A transaction with this comparison is applied only while the grant lasts."""
        return {"key": encode(self.key), "target": "CREATE", "create_revision": self.token}


class Candidacy:
    """A place in the line for a name, until the session closes. Have one for a name and session."""

    def __init__(self, session: Session, name: str, value: str = "") -> None:
        self._session, self._name, self._value = session, name, value
        self._first: Grant | None = None
        self._refusal: Etcd3Exception | None = None
        repeat(self._stand, session.closed)

    def wait(self, stop: Event) -> Grant:
        """Waits for the grant through any outage. Raises Stopped once `stop` is set."""
        while not (stop.wait(0.02) or self._session.closed.is_set()):
            if (grant := self._first) and grant.is_held():
                return grant
            if self._refusal:
                raise self._refusal
        raise Stopped

    def lead(self, work: Callable[[Grant], None], stop: Event) -> None:
        """Calls `work` for each tenure. It must return once the grant ends or `stop` is set."""
        try:
            while True:
                work(self.wait(stop))
        except Stopped:
            return

    def _stand(self) -> None:
        session, lease = self._session, self._session.lease
        key = f"{self._name}/{lease.id:x}"
        by_age = {"sort_target": "CREATE", "sort_order": "ASCEND", "keys_only": True}
        look = {"request_range": range_of(f"{self._name}/") | by_age}
        # Safe to repeat: the key is put only if it is absent, and the line is read either way.
        request = {
            "compare": [{"key": encode(key), "target": "CREATE", "create_revision": 0}],
            "success": [lease.put(key, self._value), look],
            "failure": [look],
        }
        try:
            reply, _ = session.store.call("kv/txn", request, session.closed)
        except Etcd3Exception as error:
            self._end()
            self._refusal = None if "lease not found" in (error.detail_text or "") else error
            raise
        line = reply["responses"][-1]["response_range"]["kvs"]
        place = [kv["key"] for kv in line].index(encode(key))
        token = int(line[place]["create_revision"])
        if place > 0 or not lease.is_safe():
            self._end()
        elif not (self._first and self._first.token == token and self._first.is_held()):
            self._end()
            self._first = Grant(key, token, lease)
        # The first in line watches its own key, and looks again often, to resume after doubt.
        awaited = line[max(place - 1, 0)]["key"]
        after = int(reply["header"]["revision"]) + 1
        watch = {"key": awaited, "start_revision": after, "filters": ["NOPUT"]}
        for response in session.store.watch([watch], QUIET if place else 1):
            if response.get("events"):
                self._end()
            if response.get("events") or response.get("canceled"):
                return

    def _end(self) -> None:
        if self._first:
            self._first.has_ended = True


@contextmanager
def lock(store: Store, stop: Event, name: str, ttl: int = 10) -> Iterator[Grant]:
    """The lock has a lease of its own, so no late copy of a request can take it again."""
    with Session(store, stop, ttl) as session:
        yield Candidacy(session, name).wait(stop)

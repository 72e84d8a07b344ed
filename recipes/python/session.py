"""A lease that is kept alive, with its keys."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from threading import Event, Timer
from typing import Self

from etcd3gw.exceptions import Etcd3Exception
from store import Json, Stopped, Store, encode, now, repeat
from views import Views


@dataclass
class Lease:
    id: int
    ttl: int
    # Counted from the send, since an answer may be delayed by any amount.
    renewed_at: float
    is_gone: bool = False

    def is_safe(self) -> bool:
        """A fifth of the TTL is left, in which a holder must stop its work."""
        return not self.is_gone and now() < self.renewed_at + self.ttl * 0.8

    def put(self, key: str, value: str) -> Json:
        return {"request_put": {"key": encode(key), "value": encode(value), "lease": self.id}}


class Session:
    """Waits for the store until `stop` is set. Replaces a lease that ends, and its keys."""

    def __init__(
        self, store: Store, stop: Event, ttl: int = 10, keys: dict[str, str] | None = None
    ) -> None:
        self.store, self.closed = store, Event()
        self._ttl, self._keys = ttl, keys or {}
        self.lease = self._open(stop)
        repeat(self._renew, self.closed)

    def _open(self, stop: Event) -> Lease:
        while True:
            # A grant whose answer is lost leaves an empty lease, which expires.
            reply, sent = self.store.call("lease/grant", {"TTL": self._ttl}, stop)
            lease = Lease(int(reply["ID"]), int(reply["TTL"]), sent)
            puts = [lease.put(key, value) for key, value in self._keys.items()]
            try:
                if puts:
                    self.store.call("kv/txn", {"success": puts}, stop)
                return lease
            except Etcd3Exception as error:
                if "lease not found" not in (error.detail_text or ""):
                    raise

    def _renew(self) -> None:
        lease = self.lease
        self.closed.wait(lease.renewed_at + lease.ttl / 3 - now())
        # The short timeout leaves time for two silent nodes.
        reply, sent = self.store.call(
            "lease/keepalive", {"ID": lease.id}, self.closed, timeout=lease.ttl / 8
        )
        if int(reply["result"].get("TTL", 0)) > 0:
            lease.renewed_at = sent
        else:
            lease.is_gone = True
            self.lease = self._open(self.closed)

    def close(self) -> None:
        """Removes the keys and passes every lock on, so stop the work first."""
        self.closed.set()
        self.lease.is_gone = True
        expired = Event()
        timer = Timer(self.lease.ttl, expired.set)
        timer.start()
        with suppress(Stopped, Etcd3Exception):
            self.store.call("lease/revoke", {"ID": self.lease.id}, expired, timeout=2)
        timer.cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def join(
    store: Store, stop: Event, ttl: int, keys: dict[str, str], follow: list[str]
) -> tuple[Session, Views]:
    """Registers while it lists, in two round trips. Standing for election is the third."""
    with ThreadPoolExecutor(1) as pool:
        views = pool.submit(Views, store, stop, follow)
        session = Session(store, stop, ttl, keys)
        try:
            return session, views.result()
        except Exception:
            session.close()
            raise

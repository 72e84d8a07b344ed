"""A lease that is kept alive, with its keys."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from threading import Event, Lock, Thread, Timer
from typing import Self

from etcd3gw.exceptions import Etcd3Exception
from store import LEASE_GONE, Json, Stopped, Store, code_of, encode, log, now, pause, repeat
from views import Views


@dataclass
class Lease:
    id: int
    ttl: int
    # Counted from the send, since an answer may be delayed by any amount.
    renewed_at: float
    # The session's keys that it does not have yet.
    unlisted: list[str]
    is_gone: bool = False

    def time_left(self) -> float:
        """Until only a fifth of the TTL is left, in which a holder must stop its work."""
        return self.renewed_at + self.ttl * 0.8 - now()

    def is_safe(self) -> bool:
        return not self.is_gone and self.time_left() > 0

    def put(self, key: str, value: str) -> Json:
        return {"request_put": {"key": encode(key), "value": encode(value), "lease": self.id}}


class Session:
    """Waits for the store until `stop` is set. Replaces a lease that ends, and its keys."""

    def __init__(
        self, store: Store, stop: Event, ttl: int = 10, keys: dict[str, str] | None = None
    ) -> None:
        self.store, self.closed = store, Event()
        self._ttl, self._keys = ttl, keys or {}
        self._cluster, self._born, self._round_trip = "", 0, 0.0
        self._noting = Lock()
        while True:
            self.lease = self._grant(stop)
            try:
                self._register(stop)
                break
            except Etcd3Exception as error:
                if code_of(error) != LEASE_GONE:
                    raise
        repeat(self._renew, self.closed)
        repeat(self._rescue, self.closed)
        if self._keys:
            repeat(self._keep_listed, self.closed)

    def _grant(self, stop: Event) -> Lease:
        # A grant whose answer is lost leaves an empty lease, which expires.
        reply, sent = self.store.call("lease/grant", {"TTL": self._ttl}, stop)
        header = reply["header"]
        if header["cluster_id"] != self._cluster:
            self._cluster, self._born = header["cluster_id"], int(header["revision"])
        return Lease(int(reply["ID"]), int(reply["TTL"]), sent, list(self._keys))

    def _register(self, stop: Event) -> None:
        lease = self.lease
        if len(lease.unlisted) > 1 and self._put(lease, lease.unlisted, stop):
            lease.unlisted = []
        lease.unlisted = [key for key in lease.unlisted if not self._put(lease, [key], stop)]

    def _put(self, lease: Lease, keys: list[str], stop: Event) -> bool:
        """Puts all or none. A key that was written since this session began is a newer one's."""
        older = {"target": "MOD", "result": "LESS", "mod_revision": self._born + 1}
        request = {
            "compare": [{"key": encode(key)} | older for key in keys],
            "success": [lease.put(key, self._keys[key]) for key in keys],
            "failure": [{"request_range": {"key": encode(key)}} for key in keys],
        }
        reply, _ = self.store.call("kv/txn", request, stop)
        # An attempt whose answer was lost may have put them.
        return bool(reply.get("succeeded")) or all(
            int(read["response_range"].get("kvs", [{}])[0].get("lease", 0)) == lease.id
            for read in reply["responses"]
        )

    def _keep_listed(self) -> None:
        self.closed.wait(pause())
        lease = self.lease
        self._register(self.closed)
        if lease.unlisted:
            log.warning("another instance has %s", lease.unlisted)
            self.closed.wait(lease.ttl / 4)

    def _renew(self) -> None:
        lease = self.lease
        self.closed.wait(lease.renewed_at + lease.ttl / 4 - now())
        # The short timeout leaves time for two silent nodes, unless the link is slow.
        timeout = min(max(lease.ttl / 8, self._round_trip * 1.5), lease.ttl * 0.4)
        reply, sent = self.store.call(
            "lease/keepalive", {"ID": lease.id}, self.closed, timeout, longest=lease.ttl
        )
        self._round_trip = now() - sent
        if not self._note_renewal(lease, reply["result"], sent):
            lease.is_gone = True
            self.lease = self._grant(self.closed)

    def _note_renewal(self, lease: Lease, result: Json, sent: float) -> bool:
        if is_alive := int(result.get("TTL", 0)) > 0:
            with self._noting:
                lease.renewed_at = max(lease.renewed_at, sent)
        return is_alive

    def _rescue(self) -> None:
        """Renews beside an attempt that is late, ever sooner as the work is about to stop.

        That one may have lost its packets, or a proxy may have sent it to a paused node.
        """
        lease = self.lease
        left, threshold = lease.time_left(), lease.ttl * 0.3
        if 0 < left <= threshold and not lease.is_gone:
            Thread(target=self._renew_once, args=[lease], daemon=True).start()
            self.closed.wait(max(left * 0.4, 0.1))
        else:
            self.closed.wait(left - threshold if left > threshold else lease.ttl / 10)

    def _renew_once(self, lease: Lease) -> None:
        sent = now()
        reply = self.store.try_once("lease/keepalive", {"ID": lease.id}, lease.ttl / 2)
        self._note_renewal(lease, reply.get("result", {}), sent)

    def close(self) -> None:
        """Removes the keys and passes every lock on, so stop the work first."""
        self.closed.set()
        self.lease.is_gone = True
        expired = Event()
        timer = Timer(self.lease.ttl, expired.set)
        timer.start()
        with suppress(Stopped, Etcd3Exception):
            self.store.call("lease/revoke", {"ID": self.lease.id}, expired, 2, longest=2)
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

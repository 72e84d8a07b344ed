"""A lease that is kept alive."""

import asyncio
from contextlib import suppress
from typing import Self

from ._sharing import Waiters
from ._store import Answer, Call, Exchange, Store
from ._waiting import Signal, Tasks, insist, log, now
from ._wire import Json, Origin, leased_by
from .errors import Rejected

# More leases than a cluster grants while one of them lives.
SIBLINGS_WITHIN = 1 << 40
# The bits of a lease's id that a restore or a takeover keeps.
KEPT_BITS = (1 << 20) - 1
# Work must stop in the rest of a TTL.
SAFE_SHARE = 0.8


class Lease:
    def __init__(self, store: Store, lease_id: int, ttl: int, granted: Origin) -> None:
        self.store, self.id, self.ttl, self.granted = store, lease_id, ttl, granted
        self.has_ended = False
        # The cluster that last renewed it, and all that have. A move from etcd keeps the lease.
        self.cluster, self._clusters = granted.cluster, {granted.cluster}
        # These are cancelled when the lease is lost or closed.
        self.tasks = Tasks()
        # These delete keys, which goes on while a closed lease has holders.
        self.tidying = Tasks()
        # Each has been handed a grant and has not given it back, so its work may be going on.
        self._holders: set[object] = set()
        self._revoked = asyncio.Event()
        self.waiters = Waiters()
        # When the last answered renewal was sent, since an answer may be delayed by any amount,
        # and the TTL in that answer. A node under strain gives a longer one.
        self._renewed_at, self._told = granted.sent, ttl
        self._doubt_at = granted.sent + ttl * SAFE_SHARE
        self._round_trip = 0.0
        self._changed = Signal()
        self.tasks.repeat("renew the session", self._hurry_when_late)
        self.tasks.repeat("renew the session", self._renew)
        self.tasks.repeat("renew the session", self._rescue)

    @classmethod
    async def grant(cls, store: Store, ttl: int) -> Self:
        # A grant whose answer is lost leaves an empty lease, which expires.
        reply, origin = await store.call("lease/grant", {"TTL": ttl})
        return cls(store, int(reply["ID"]), int(reply["TTL"]), origin)

    def time_left(self) -> float:
        """Returns the seconds until only a fifth of the TTL is left, in which work must stop."""
        return self._doubt_at - now()

    def is_safe(self) -> bool:
        return self.time_left() > 0 and not self.has_ended

    async def settle(self) -> None:
        """Waits out a doubt, until the lease is renewed or has ended."""
        while not (self.is_safe() or self.has_ended):
            await self._changed.wait()

    async def check_cluster(self, origin: Origin) -> None:
        """Ends the lease if a reply is from a cluster that does not renew it, as after a restore."""
        if origin.cluster in self._clusters or self.has_ended:
            return
        asked = now()
        self.tasks.start(self._renew_once())
        while self._renewed_at < asked and not self.has_ended:
            await self._changed.wait()
        if origin.cluster not in self._clusters and not self.has_ended:
            self.end()

    def has_sibling(self, key: str) -> list[Json]:
        """Conditions: the cluster that granted this lease granted the key's too.

        It numbers its leases in order, while those that it inherits get ids at random.
        """
        return [
            leased_by(key, self.id - SIBLINGS_WITHIN) | {"result": "GREATER"},
            leased_by(key, min(self.id + SIBLINGS_WITHIN, 2**63 - 1)) | {"result": "LESS"},
        ]

    def is_renamed_to(self, other: int) -> bool:
        """One other lease in a million passes too."""
        return other != 0 and (other ^ self.id) & KEPT_BITS == 0

    def end(self) -> None:
        self._stop()
        self.tidying.cancel()

    def add_holder(self, holder: object) -> None:
        self._holders.add(holder)

    def remove_holder(self, holder: object) -> None:
        was_last = self._holders == {holder}
        self._holders.discard(holder)
        if was_last and self.has_ended and not self.tidying.is_cancelled:
            self.store.tasks.start(self._revoke())

    def close(self) -> None:
        """Ends the grants and the renewals, and has the lease revoked once it has no holder."""
        self._stop()
        if not self._holders:
            self.tidying.cancel()
            self.store.tasks.start(self._revoke())

    async def wait_revoked(self) -> None:
        """Gives up after a TTL. The revocation goes on regardless."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._revoked.wait(), self.ttl)

    def _stop(self) -> None:
        self.has_ended = True
        self.store.patience.end_hurry(self)
        self.tasks.cancel()
        self._changed.notify()

    async def _revoke(self) -> None:
        """Keeps trying through an outage, or the locks would outlast it by a whole TTL."""

        async def attempt() -> None:
            with suppress(Rejected):
                await self.store.call("lease/revoke", {"ID": self.id}, Call(2, is_urgent=True))

        await insist("revoke the session", attempt)
        self.tidying.cancel()
        self._revoked.set()

    async def _hurry_when_late(self) -> None:
        if (wait := self._renewed_at + self._told / 2 - now()) > 0:
            return await self._changed.wait(wait)
        self.store.patience.begin_hurry(self, self._told)
        await self._changed.wait()
        self.store.patience.end_hurry(self)

    def _is_overdue(self, waited: float) -> bool:
        is_overtaken = self._renewed_at > now() - waited
        return waited >= self._told / 3 and (is_overtaken or self.store.patience.allows_move(now()))

    def _due_at(self) -> float:
        return self._renewed_at + self._told / (3 if self._told > self.ttl else 4)

    async def _renew(self) -> None:
        while (wait := self._due_at() - now()) > 0:
            # The event loop's clock does not count a suspend.
            await asyncio.sleep(min(wait, 1))
        # Behind a proxy, the short timeout leaves time for two silent nodes, unless the link is slow.
        timeout = min(max(self.ttl / 8, self._round_trip * 1.5), self.ttl * 0.4)
        call = Call(
            timeout,
            self._told,
            is_urgent=True,
            hear_out=self._hear_out,
            is_overdue=self._is_overdue,
        )
        answer = await self.store.call("lease/keepalive", {"ID": self.id}, call)
        self._round_trip = now() - answer[1].sent

    def _hear_out(self, exchange: Exchange) -> asyncio.Task[Answer]:
        """Counts a renewal even if it is answered after the next was sent, as on a slow link."""

        async def renew() -> Answer:
            self._note_renewal(answer := await exchange())
            return answer

        return self.tasks.start(renew())

    async def _rescue(self) -> None:
        """Renews beside an attempt that is late, ever sooner as the work is about to stop.

        A proxy may have sent that one to a paused node.
        """
        left, threshold = self.time_left(), self.ttl * 0.3
        if 0 < left <= threshold:
            if await self.store.may_hide_silence() or self.store.patience.take_rescue():
                self.tasks.start(self._renew_once())
            await asyncio.sleep(max(left * 0.4, 0.1))
        else:
            await asyncio.sleep(left - threshold if left > threshold else self.ttl / 10)

    async def _renew_once(self) -> None:
        request, call = {"ID": self.id}, Call(is_urgent=True)
        self._note_renewal(await self.store.attempt("lease/keepalive", request, call, self.ttl / 2))

    def _note_renewal(self, answer: Answer) -> None:
        reply, origin = answer
        if (told := int(reply.get("TTL", 0))) > 0:
            self._clusters.add(origin.cluster)
            if origin.sent > self._renewed_at:
                self._renewed_at, self._told, self.cluster = origin.sent, told, origin.cluster
            self._doubt_at = max(self._doubt_at, origin.sent + told * SAFE_SHARE)
            self._changed.notify()
        else:
            log.warning("the session's lease %x is lost", self.id)
            self.end()

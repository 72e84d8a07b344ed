"""A place in the queue behind a lock or an election.

Each contender puts a leased key under "<name>/". The oldest key holds the name, and the revision
that created it is the fencing token. Tidewater's other clients and etcd's Go client do the same.
"""

import asyncio
import itertools
from typing import Self

from ._roll import Roll, Sighting
from ._store import Answer, Call
from ._waiting import insist, now
from ._wire import (
    FAILED_PRECONDITION,
    NOT_FOUND,
    UNIMPLEMENTED,
    Json,
    KeyValue,
    Origin,
    created_at,
    delete_op,
    encode,
    get_op,
    if_op,
    key_in,
    keys_in,
    leased_by,
    put_op,
    range_of,
)
from .errors import Fenced, PlainKey, Rejected

# Seconds for which the reply that created a key may stand in for a new read of the queue.
FRESH_FOR = 1
# Seconds for which a node may put off its answer to a waiter or a worker.
LONGEST_POLL = 2

_numbers = itertools.count()


class Claim:
    def __init__(self, roll: Roll, name: str, value: str, suffix: str = "") -> None:
        self.lease, self.roll, self.entered_at = roll.lease, roll, 0.0
        self._queue, self._value = f"{name}/", value
        # No other claim has this key, so two tasks of one session queue like strangers.
        self._key = f"{name}/{self.lease.id:x}-{next(_numbers)}{suffix}"
        # The store decides the turn of a shared claim, which then holds while its key lasts.
        self._is_shared, self._is_admitted = bool(suffix), False
        # A try puts its key only in an empty queue, or tries would take each other for holders.
        # One that was turned away keeps the token 0.
        self._is_try, self._token = False, 0
        self._call = Call()
        self._creating: asyncio.Task[None] | None = None
        self._first_look: tuple[list[KeyValue], Origin] | None = None

    @classmethod
    def given(cls, roll: Roll, name: str, key: str, token: int, origin: Origin) -> Self:
        """Returns the claim for a partition's key, which the store has put."""
        claim = cls(roll, name, "")
        claim._key, claim._token = key, token
        claim._note_admission(origin)
        return claim

    def creation(self) -> Json:
        """Creates the key once, however often it is sent, and reads those ahead of it.

        That is the nearest, or all of them if one has no lease.
        """
        put, queue = put_op(self._key, self._value, self.lease.id), range_of(self._queue)
        if self._is_try:
            put = if_op([created_at(self._queue, 0) | queue], [put])
        all_leased = leased_by(self._queue, 0) | queue | {"result": "NOT_EQUAL"}
        look = if_op([all_leased], [self._read_last(2)], [self._read_last(0)])
        return if_op([created_at(self._key, 0)], [put, look], [get_op(self._key)])

    def note_creation(self, answer: Answer, call: Call) -> None:
        response, origin = answer
        found = keys_in(response)
        self._call, self.entered_at = call, now()
        self._token = next((kv.create_revision for kv in found if kv.key == self._key), 0)
        if response["response_txn"].get("succeeded"):
            self._first_look = found, origin

    async def enter(self) -> None:
        """Creates the key, unless that has been done."""
        if not self._token:
            # If it were not heard out, each cancellation would leave a key that may yet turn up.
            self._creating = self.lease.tasks.start(self._create())
            await asyncio.wait([self._creating])
            self._creating.result()

    def long_poll(self) -> Call:
        """Its wait is so short that the answer still counts as a recent sight of a key."""
        return Call(LONGEST_POLL, is_urgent=True, wait=min(self.lease.ttl / 2, LONGEST_POLL))

    async def ask(self, method: str, request: Json, call: Call) -> Answer:
        """Makes a call of the sharing service about this claim."""
        claim = {"key": encode(self._key), "token": self._token, "lease": self.lease.id}
        request = request | {"claim": claim, "wait_ms": int(call.wait * 1000)}
        try:
            reply, origin = await self.lease.store.call(f"sharing/{method}", request, call)
        except Rejected as error:
            if error.code in (NOT_FOUND, UNIMPLEMENTED):
                needs = f"this call needs Tidewater 0.4 on every node: {error}"
                raise Rejected(UNIMPLEMENTED, needs) from None
            if error.code == FAILED_PRECONDITION and "has no lease" in error.message:
                raise PlainKey(error.message) from None
            raise
        await self.lease.check_cluster(origin)
        return reply, origin

    async def take_turn(self, may_wait: bool) -> Sighting | None:
        """Returns the claim's key once it holds the name. Raises Fenced if that key is gone."""
        self._is_try = not (may_wait or self._is_shared)
        await self.enter()
        if self._is_shared and not self._is_admitted and not await self._await_admission(may_wait):
            return None
        while True:
            found, origin = await self._look()
            ahead = next((kv for kv in found if kv.key != self._key), None)
            if not ahead:
                if (own := Sighting(self.lease, found[0], origin)).is_certain():
                    return own
            elif ahead.create_revision == self._token:
                raise Fenced(f"{ahead.key} has the same token, so no fence could tell them apart")
            elif plain := next((kv for kv in found if not kv.lease), None):
                raise PlainKey(f"{plain.key} has no lease, and blocks the queue until deleted")
            elif may_wait:
                await self.roll.until_outdated([Sighting(self.lease, ahead, origin)], True)
            else:
                return None

    async def withdraw(self, deleted: asyncio.Future[None]) -> None:
        """Deletes the key, and again whenever a late copy of its creation brings it back."""
        self._call.is_abandoned = True
        if self._creating:
            await asyncio.wait([self._creating])
        if self._token or self._call.unanswered:
            await self._insist(delete_op(self._key))
        deleted.set_result(None)
        while self._call.unanswered and not self.lease.has_ended:
            await asyncio.sleep(self.lease.ttl / 2)
            if key_in(await self._insist(get_op(self._key))):
                await self._insist(delete_op(self._key))

    async def _await_admission(self, may_wait: bool) -> bool:
        with self.lease.waiters.including(self._queue, self._token):
            reply, origin = await self.ask("turn", {"gives_up": not may_wait}, Call())
            while True:
                if reply.get("standing") == "GONE":
                    raise Fenced(f"{self._key} is gone")
                if reply.get("standing") == "HOLDING":
                    self._note_admission(origin)
                if self._is_admitted or not may_wait:
                    return self._is_admitted
                await self.lease.waiters.until_oldest(self._queue, self._token)
                reply, origin = await self._poll_for_turn()

    async def _poll_for_turn(self) -> Answer:
        """Without room for a long poll it waits by itself, so that renewals can still connect."""
        call, room = self.long_poll(), self.lease.store.long_polls
        if room.locked():
            await asyncio.sleep(call.wait)
            return await self.ask("turn", {}, Call())
        async with room:
            return await self.ask("turn", {}, call)

    def _note_admission(self, origin: Origin) -> None:
        """The store's word that the claim holds counts as a read that found nobody ahead."""
        own = KeyValue(self._key, self._value, self._token, self._token, self.lease.id)
        self._is_admitted, self._first_look = True, ([own], origin)

    async def _insist(self, operation: Json) -> Json:
        store = self.lease.store
        [(response, _)] = await insist(f"give up {self._key}", lambda: store.transact([operation]))
        return response

    async def _create(self) -> None:
        try:
            [answer] = await self.lease.store.transact([self.creation()], self._call)
        except Rejected as error:
            if error.code == NOT_FOUND:
                self.lease.end()
            raise
        self.note_creation(answer, self._call)

    async def _look(self) -> tuple[list[KeyValue], Origin]:
        """Learns in one step who is ahead, and that the claim's own key is still there."""
        await self.lease.settle()
        first, self._first_look = self._first_look, None
        if first and (not self._token or now() < first[1].sent + FRESH_FOR):
            return first
        is_there = [created_at(self._key, self._token), leased_by(self._key, self.lease.id)]
        look = if_op(is_there, [get_op(self._key) if self._is_admitted else self._read_last(2)])
        [(response, origin)] = await self.lease.store.transact([look])
        await self.lease.check_cluster(origin)
        if not response["response_txn"].get("succeeded"):
            raise Fenced(f"{self._key} is gone")
        return keys_in(response), origin

    def _read_last(self, limit: int) -> Json:
        """Reads the queue up to the claim's key, or to its end while the token is still 0."""
        newest = {"sort_target": "CREATE", "sort_order": "DESCEND", "limit": limit}
        up_to = {"max_create_revision": self._token}
        return {"request_range": range_of(self._queue) | newest | up_to}

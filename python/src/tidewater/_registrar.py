"""Keeps a session's lease and keys: replaces a lease that is lost, and a key that is deleted."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from enum import Enum

from ._claim import Claim
from ._lease import Lease
from ._roll import Roll, Sighting
from ._store import Answer, Call, Store
from ._waiting import Backoff, Signal, Tasks, log, now
from ._wire import (
    NOT_FOUND,
    Json,
    check_name,
    delete_op,
    encode,
    get_op,
    if_op,
    key_in,
    keys_in,
    leased_by,
    not_put_since,
    put_op,
)
from .errors import Closed, Rejected


class Registration(Enum):
    """The state of a session's keys."""

    # Every key is there.
    LISTED = "listed"
    # The session has not been renewed in time, or its keys could not be read for two TTLs.
    IN_DOUBT = "in doubt"
    # A key or the lease is gone. Unless it has left, the session is registering again.
    UNLISTED = "unlisted"
    # Another process has put one of the keys. The session takes it back when that one leaves.
    REPLACED = "replaced"


class Registrar:
    def __init__(
        self, store: Store, ttl: int, keys: Mapping[str, str], elections: Mapping[str, str]
    ) -> None:
        if not isinstance(ttl, int) or ttl < 2:
            raise ValueError(f"a TTL is a whole number of seconds from 2, not {ttl!r}")
        for name, value in [*keys.items(), *elections.items()]:
            check_name(name)
            encode(value)
            if queue := next((each for each in elections if name.startswith(f"{each}/")), None):
                raise ValueError(f"{name!r} would stand in the queue of the election {queue!r}")
        self.store, self.ttl, self.elections = store, ttl, dict(elections)
        # The places that the start took, until candidacies take them over.
        self.entered: dict[str, Claim] = {}
        self.closing: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._keys = dict(keys)
        self._roll: Roll | None = None
        self._sightings: list[Sighting] = []
        # The keys that were the session's at the last look, each with the lease that it was under.
        self._owned: dict[str, Lease] = {}
        self._keeping: asyncio.Task[None] | None = None
        self._putting: asyncio.Task[list[Answer]] | None = None
        self._has_deregistered = False
        self._joining, self._putting_again = Call(), Call()
        self._tasks, self._changed = Tasks(), Signal()

    async def start(self, views_listed: asyncio.Task[None]) -> None:
        """Opens the session, and then puts the keys and enters the elections in one step."""
        while True:
            self._roll = roll = Roll(await Lease.grant(self.store, self.ttl))
            if self.closing.done():
                roll.lease.end()
                raise Closed("the client is closed")
            # Nobody is to be sent to an instance that knows nothing yet.
            await views_listed
            claims = {name: Claim(roll, name, value) for name, value in self.elections.items()}
            # The keys of an earlier run are taken over, but no late copy undoes a later run's put.
            puts = [self._put(roll.lease, key, roll.lease.granted.revision) for key in self._keys]
            creations = [claim.creation() for claim in claims.values()]
            try:
                answers = await self.store.transact(puts + creations, self._joining)
                listed = await self._prevail(roll.lease, answers[: len(puts)])
                break
            except Rejected as error:
                if error.code != NOT_FOUND:
                    raise
                roll.lease.end()
        if self.closing.done():
            raise Closed("the client is closed")
        await self._note(roll.lease, listed)
        for claim, answer in zip(claims.values(), answers[len(puts) :]):
            claim.note_creation(answer, self._joining)
        self.entered = claims
        self._tasks.repeat("open a new session", self._keep_lease)

    async def _prevail(self, lease: Lease, answers: list[Answer]) -> list[Answer]:
        """Takes the keys, once, from whoever put them during the start.

        That one came first, unless an earlier attempt of the start was applied.
        """
        is_listed = all(keys_in(each)[0].lease == lease.id for each, _ in answers)
        if is_listed or self._joining.unanswered:
            return answers
        puts = [self._put(lease, key, seen.revision) for key, (_, seen) in zip(self._keys, answers)]
        return await self.store.transact(puts, self._joining)

    async def current_roll(self) -> Roll:
        """Waits until the session has a lease that is not known to be lost."""
        while not self.closing.done():
            if self._roll and not self._roll.lease.has_ended:
                return self._roll
            await self._changed.wait()
        raise Closed("the session is closed")

    def registration(self) -> Registration:
        roll, sightings = self._roll, self._sightings
        if not roll or roll.lease.has_ended or self._has_deregistered:
            return Registration.UNLISTED
        if any(each.is_outdated or each.lease is not roll.lease for each in sightings):
            return Registration.UNLISTED
        if any(each.kv.lease != roll.lease.id for each in sightings):
            return Registration.REPLACED
        is_certain = roll.lease.is_safe() and all(each.is_certain() for each in sightings)
        return Registration.LISTED if is_certain else Registration.IN_DOUBT

    async def deregister(self) -> None:
        self._has_deregistered = self._putting_again.is_abandoned = True
        if self._keeping:
            self._keeping.cancel()
        if self.closing.done() or not self._roll:
            raise Closed("the session is closed")
        lease = self._roll.lease
        deletes = self._deletions(lease)
        backoff = Backoff()

        async def delete_again() -> None:
            await backoff.pause()
            await self.store.transact(deletes)

        in_flight = [self._putting] if self._putting and not self._putting.done() else []
        # No condition can stop an unanswered put from being applied after the deletion.
        if in_flight or self._joining.unanswered or self._putting_again.unanswered:
            lease.tasks.repeat("deregister", delete_again)
        await self.store.transact(deletes)
        if in_flight:
            await asyncio.wait(in_flight)
            await self.store.transact(deletes)
        await self._delete_leftovers()

    def begin_closing(self) -> None:
        """Hands out no more leases. The present one is still renewed."""
        if not self.closing.done():
            self.closing.set_result(None)
        self._tasks.cancel()
        self._changed.notify()

    async def close_lease(self) -> None:
        """Closes the lease, and waits up to a TTL for its revocation."""
        leftovers = self.store.tasks.start(self._delete_leftovers())
        began = now()
        if self._roll and not (lease := self._roll.lease).has_ended:
            lease.close()
            # The keys do not wait for the holders of locks.
            lease.tidying.start(self.store.transact(self._deletions(lease)))
            await lease.wait_revoked()
        await asyncio.wait([leftovers], timeout=began + self.ttl - now())

    async def _delete_leftovers(self) -> None:
        """Deletes the keys that a restore or a takeover has moved to another lease."""
        alike = []
        for response, origin in await self.store.transact([get_op(key) for key in self._owned]):
            kv = key_in(response)
            if kv and kv.value == self._keys[kv.key] and self._is_restored(kv.key, origin.cluster):
                alike.append(kv)
        own = [kv for kv in alike if self._owned[kv.key].is_renamed_to(kv.lease)]
        # A backup may have an earlier run's key. During the hold, it cannot be a newer one's.
        if own != alike and await self._are_grants_held():
            own = alike
        await self.store.transact(
            [if_op([not_put_since(kv.key, kv.mod_revision)], [delete_op(kv.key)]) for kv in own]
        )

    async def _are_grants_held(self) -> bool:
        with suppress(Rejected):
            status, _ = await self.store.call("maintenance/status", {})
            return int(status.get("node", {}).get("grants_held_seconds", 0)) > 0
        return False

    def _is_restored(self, key: str, cluster: str) -> bool:
        return key in self._owned and self._owned[key].cluster != cluster

    def _deletions(self, lease: Lease) -> list[Json]:
        return [if_op([leased_by(key, lease.id)], [delete_op(key)]) for key in self._keys]

    async def _keep_lease(self) -> None:
        if not self._roll or self._roll.lease.has_ended:
            self._roll = Roll(await Lease.grant(self.store, self.ttl))
            self._changed.notify()
        roll = self._roll
        self._keeping = roll.lease.tasks.repeat("register again", lambda: self._keep_keys(roll))
        await asyncio.wait([self._keeping])

    async def _keep_keys(self, roll: Roll) -> None:
        lease = roll.lease
        if self._has_deregistered:
            await asyncio.Event().wait()
        is_new = any(each.lease is not lease for each in self._sightings)
        if not is_new and not any(each.is_outdated for each in self._sightings):
            await roll.until_outdated(self._sightings)
        # Another process's key is left alone, or two with one id would fight without end.
        puts = [self._put(lease, key, 0) for key in self._keys]
        # A task of its own, which `deregister` hears out.
        self._putting = lease.tasks.start(self.store.transact(puts, self._putting_again))
        try:
            await self._note(lease, await asyncio.shield(self._putting))
        except Rejected as error:
            if error.code != NOT_FOUND:
                raise
            lease.end()

    def _put(self, lease: Lease, key: str, revision: int) -> Json:
        """Puts a key unless it was written after `revision`, and reads it either way.

        A restore leaves the session's keys under a lease that nobody renews. So in another cluster it
        also takes a key that has its value, unless that has been put since.
        """
        put, otherwise = [put_op(key, self._keys[key], lease.id), get_op(key)], get_op(key)
        if self._is_restored(key, lease.cluster):
            is_same = {"key": encode(key), "target": "VALUE", "value": encode(self._keys[key])}
            if_same = if_op([is_same], put, [otherwise])
            otherwise = if_op(lease.has_sibling(key), [otherwise], [if_same])
        return if_op([not_put_since(key, revision)], put, [otherwise])

    async def _note(self, lease: Lease, answers: list[Answer]) -> None:
        for _, origin in answers:
            await lease.check_cluster(origin)
        self._sightings = [Sighting(lease, keys_in(each)[0], origin) for each, origin in answers]
        # It may have been a restore that took the keys, and no other process.
        if lease.has_ended:
            return
        own = [each.kv.key for each in self._sightings if each.kv.lease == lease.id]
        self._owned = dict.fromkeys(own, lease)
        if theirs := [each.kv.key for each in self._sightings if each.kv.lease != lease.id]:
            log.warning("another instance has %s", theirs)

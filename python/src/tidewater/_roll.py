"""The keys that a lease's owner relies on or waits behind, on one watch and in one read."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field

from ._failures import Failure
from ._lease import Lease
from ._store import Call
from ._waiting import Backoff, Signal, now
from ._wire import Json, KeyValue, Origin, encode, get_op, key_in, key_value
from .errors import Rejected

# Seconds between two openings of the watch. Many locks are released sooner, and never need one.
# A watch starts from the past, so it misses nothing.
WATCH_SPACING = 0.05


@dataclass(eq=False)
class Sighting:
    """What a read showed of a key, and until when that is known to have stayed true."""

    lease: Lease
    kv: KeyValue
    origin: Origin
    is_outdated: bool = False
    outdated: Signal = field(default_factory=Signal)

    def time_left(self) -> float:
        """Returns the seconds until doubt. Renewals alone do not show that the key is there."""
        return min(self.lease.time_left(), self.origin.sent + 2 * self.lease.ttl - now())

    def is_certain(self) -> bool:
        return self.time_left() > 0 and not (self.is_outdated or self.lease.has_ended)

    def compare(self, kv: KeyValue | None) -> None:
        if not kv or (kv.create_revision, kv.lease) != (self.kv.create_revision, self.kv.lease):
            self.outdate()

    def outdate(self) -> None:
        self.is_outdated = True
        self.outdated.notify()


class Roll:
    """A watch brings news quickly, but a silent one looks like good news. So keys are read too."""

    def __init__(self, lease: Lease) -> None:
        self.lease = lease
        self._sightings: set[Sighting] = set()
        self._watched: set[Sighting] = set()
        self._stream: asyncio.Task[None] | None = None
        self._needs_watch, self._backoff = asyncio.Event(), Backoff()
        lease.tasks.repeat("read the session's keys", self._read_when_due)
        lease.tasks.repeat("watch the session's keys", self._watch_when_needed)

    async def until_outdated(self, sightings: list[Sighting], is_awaited: bool = False) -> None:
        """Waits until one of the keys is deleted or changes hands, or can no longer be read."""
        outdated = Signal()
        for sighting in sightings:
            sighting.outdated = outdated
        self._sightings.update(sightings)
        delay = 0 if is_awaited else WATCH_SPACING
        timer = asyncio.get_running_loop().call_later(delay, self._needs_watch.set)
        try:
            await outdated.wait()
        finally:
            timer.cancel()
            self._sightings.difference_update(sightings)
            if self._stream and self._watched.isdisjoint(self._sightings):
                self._stream.cancel()

    async def _read_when_due(self) -> None:
        await asyncio.sleep(self.lease.ttl / 2)
        await self._read(list(self._sightings))

    async def _read(self, sightings: list[Sighting]) -> None:
        reads = [get_op(sighting.kv.key) for sighting in sightings]
        call = Call(min(2.5, self.lease.ttl / 4), is_urgent=True)
        try:
            answers = await self.lease.store.transact(reads, call)
        except Rejected:
            # One key that may no longer be read must not put the others in doubt.
            if half := len(sightings) // 2:
                await self._read(sightings[:half])
                await self._read(sightings[half:])
            else:
                sightings[0].outdate()
            return
        for sighting, (response, origin) in zip(sightings, answers):
            await self.lease.check_cluster(origin)
            sighting.compare(key_in(response))
            sighting.origin = origin

    async def _watch_when_needed(self) -> None:
        await self._needs_watch.wait()
        self._needs_watch.clear()
        if not self._sightings <= self._watched:
            if self._stream:
                self._stream.cancel()
            self._watched = set(self._sightings)
            self._stream = self.lease.tasks.repeat("watch the session's keys", self._watch)
            if len(self._sightings) > 1:
                await asyncio.sleep(WATCH_SPACING)

    async def _watch(self) -> None:
        sightings = list(self._sightings)
        self._watched = set(sightings)

        def take(response: Json) -> None:
            for event in response.get("events", []):
                kv = None if event.get("type") == "DELETE" else key_value(event["kv"])
                sightings[int(response["watch_id"]) - 1].compare(kv)

        watches = [
            {"key": encode(each.kv.key), "start_revision": each.origin.revision + 1}
            for each in sightings
        ]
        with suppress(Failure):
            await self.lease.store.watch(watches, self.lease.cluster, take)
        await self._backoff.pause()
        # The read leaves a node that is down, and gets past a compaction.
        await self._read(list(self._sightings))

"""Local copies of keys and prefixes."""

import asyncio
import logging
import random
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from types import MappingProxyType
from typing import Self

from ._contents import Contents
from ._failures import Failure
from ._store import Call, Store, WatchCancelled
from ._waiting import Backoff, Signal, Tasks, now
from ._wire import Json, KeyValue, Origin, check_name, encode, key_value, keys_in, range_of
from .errors import Rejected

log = logging.getLogger("tidewater")

# All ranges are listed in one transaction, which may have this many operations.
MOST_VIEWS = 128


@dataclass(frozen=True)
class Snapshot:
    """A view at one revision. Later changes do not alter it."""

    kvs: Mapping[str, KeyValue]
    revision: int
    # It has every change that was committed more than this many seconds before it was taken.
    age: float
    is_stale: bool

    @property
    def values(self) -> dict[str, str]:
        """Each key with its value."""
        return {key: kv.value for key, kv in self.kvs.items()}

    @property
    def leader(self) -> KeyValue | None:
        """The holder, in a view of "<name>/". Its `create_revision` is its token."""
        oldest = min(self.kvs.values(), key=lambda kv: kv.create_revision, default=None)
        # A key without a lease blocks the queue, but nobody leads by it.
        return oldest if oldest and oldest.lease else None


class View:
    """One key or prefix, kept current in the background."""

    def __init__(self, stale_after: float, tasks: Tasks) -> None:
        self._stale_after, self._tasks = stale_after, tasks
        # Other threads take snapshots, so the keys and their revision change in one assignment.
        self._state = Contents(MappingProxyType({}), []), 0
        self._current_at = 0.0
        self._changed = Signal()

    def snapshot(self) -> Snapshot:
        """Returns the latest state without waiting, even in an outage."""
        # In this order, the keys are at least as new as that time says.
        current_at = self._current_at
        contents, revision = self._state
        kvs, age = contents.kvs(), now() - current_at
        return Snapshot(kvs, revision, age, age >= self._stale_after)

    async def updates(self) -> AsyncGenerator[Snapshot, None]:
        """Yields a snapshot now, after changes, and whenever the view turns stale or fresh.

        A slow reader skips to the latest state. It ends when the views are closed.
        """
        last = None
        while not self._tasks.is_cancelled:
            latest = self.snapshot()
            if last and latest.kvs is last.kvs and latest.is_stale == last.is_stale:
                await self._changed.wait(None if last.is_stale else self._stale_after - latest.age)
            else:
                yield (last := latest)

    def on_change(self, callback: Callable[[Snapshot], object]) -> Callable[[], object]:
        """Calls a function or a coroutine function with each update. Returns what stops that."""

        async def deliver() -> None:
            async for snapshot in self.updates():
                try:
                    if asyncio.iscoroutine(result := callback(snapshot)):
                        await result
                except (Exception, asyncio.CancelledError):
                    # A callback also ends as cancelled if it awaits a task that it has cancelled.
                    if (task := asyncio.current_task()) and task.cancelling():
                        raise
                    log.exception("a view's callback failed")

        return self._tasks.start(deliver()).cancel

    @property
    def _revision(self) -> int:
        return self._state[1]

    def _replace(self, kvs: list[KeyValue], revision: int) -> None:
        contents, by_key = self._state[0], {kv.key: kv for kv in kvs}
        if by_key != contents.kvs():
            contents = Contents(MappingProxyType(by_key), [])
        self._state = contents, revision

    def _reads_to_resume(self, name: str) -> list[Json]:
        changed = {"min_mod_revision": self._revision + 1}
        kept = {"max_mod_revision": self._revision, "keys_only": True}
        return [{"request_range": range_of(name) | part} for part in (changed, kept)]

    def _resumed(self, changed: Json, kept: Json) -> list[KeyValue] | None:
        """Returns None if the store's past is not the view's, as after etcd's restore."""
        known, kvs = self._state[0].kvs(), keys_in(changed)
        for key in keys_in(kept):
            if (kv := known.get(key.key)) is None or kv.mod_revision != key.mod_revision:
                return None
            kvs.append(kv)
        return sorted(kvs, key=lambda kv: kv.key.encode(errors="surrogateescape"))

    def _apply(self, events: list[Json]) -> None:
        changes = [(key_value(event["kv"]), event.get("type") == "DELETE") for event in events]
        self._state = self._state[0].after(changes), changes[-1][0].mod_revision
        self._changed.notify()

    def _advance(self, revision: int) -> None:
        self._state = self._state[0], max(self._revision, revision)

    def _confirm(self, current_at: float) -> None:
        self._current_at = current_at
        self._changed.notify()


class Views:
    """Views that begin at one revision and share a watch. Index it by name."""

    def __init__(
        self, store: Store, names: Sequence[str], stale_after: float, is_patient: bool = False
    ) -> None:
        if isinstance(names, str):
            raise TypeError(f"give a list of names to follow, such as [{names!r}]")
        self._store, self._tasks = store, Tasks()
        self._views = {name: View(stale_after, self._tasks) for name in names}
        for name in self._views:
            check_name(name)
        if len(self._views) > MOST_VIEWS:
            raise ValueError(f"at most {MOST_VIEWS} names can be followed together")
        self._is_patient = is_patient
        self._period = stale_after / 3
        # The latest read of the store's revision. Views that reach it were current when it was sent.
        self._goal = Origin("", 0, 0)
        self._goal_set_at = self._heard_at = 0.0
        self._is_goal_reached = self._must_list = self._may_resume = False
        self._stream: asyncio.Task[None] | None = None
        self._backoff = Backoff()

    def __getitem__(self, name: str) -> View:
        if name not in self._views:
            raise KeyError(f"{name!r} is not among the names followed: {list(self._views)}")
        return self._views[name]

    async def close(self) -> None:
        """Stops following. The views keep their contents, and turn stale."""
        self._tasks.cancel(spares_caller=True)
        for view in self._views.values():
            view._changed.notify()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _start(self) -> None:
        if self._views:
            await self._list()
            self._tasks.repeat("keep the views current", self._follow)

    async def _list(self) -> None:
        self._end_stream()
        self._must_list = True
        lists, origin = (self._may_resume and await self._read_changes()) or await self._read_all()
        self._may_resume = False
        for view, kvs in zip(self._views.values(), lists):
            view._replace(kvs, origin.revision)
        self._must_list, self._may_resume = False, True
        self._set_goal(origin)

    async def _read_all(self) -> tuple[list[list[KeyValue]], Origin]:
        reads = [{"request_range": range_of(name)} for name in self._views]
        reply, origin = await self._store.call("kv/txn", {"success": reads})
        return [keys_in(response) for response in reply["responses"]], origin

    async def _read_changes(self) -> tuple[list[list[KeyValue]], Origin] | None:
        """Reads the same without the values that the views have, if their history goes on."""
        views = self._views.values()
        reads = [read for name, view in self._views.items() for read in view._reads_to_resume(name)]
        try:
            reply, origin = await self._store.call("kv/txn", {"success": reads})
        except Rejected:
            # Twice the operations may be too many.
            return None
        if origin.cluster != self._goal.cluster or any(
            origin.revision < v._revision for v in views
        ):
            return None
        lists = list(map(View._resumed, views, reply["responses"][::2], reply["responses"][1::2]))
        return None if None in lists else ([kvs or [] for kvs in lists], origin)

    async def _follow(self) -> None:
        """Watches for one period, and then reads a new goal, since a watch may be silent."""
        if not self._must_list:
            if not self._stream or self._stream.done():
                self._stream = self._tasks.start(self._watch())
            await asyncio.wait([self._stream], timeout=self._period * random.uniform(0.8, 1))
            if self._stream and not self._stream.done() and self._is_catching_up():
                return
        is_overdue = not self._is_goal_reached and now() > self._goal_set_at + self._period * 0.8
        if self._must_list or is_overdue:
            return await self._list()
        read = {"key": encode(next(iter(self._views))), "count_only": True}
        _, origin = await self._store.call("kv/range", read, Call(min(2.5, self._period)))
        if origin.cluster != self._goal.cluster or origin.revision < self._goal.revision:
            self._may_resume = False
            return await self._list()
        if self._is_goal_reached:
            self._set_goal(origin)
        if not self._is_goal_reached:
            # Only a new stream can ask for progress: proxies pass on a request once it is whole.
            self._end_stream()

    def _is_catching_up(self) -> bool:
        """Tells whether the stream is bringing changes from before the goal, as on a narrow link."""
        is_behind = all(view._revision < self._goal.revision for view in self._views.values())
        return is_behind and now() < self._heard_at + self._period / 2

    def _note_data(self) -> None:
        self._heard_at = now()

    async def _watch(self) -> None:
        watches = [
            range_of(name) | {"start_revision": view._revision + 1}
            for name, view in self._views.items()
        ]
        with suppress(Failure):
            try:
                await self._store.watch(
                    watches, self._goal.cluster, self._take, self._note_data, self._is_patient
                )
            except WatchCancelled:
                self._must_list = True
        await self._backoff.pause()

    def _end_stream(self) -> None:
        if self._stream:
            self._stream.cancel()
            self._stream = None

    def _take(self, response: Json) -> None:
        watch_id, views = int(response.get("watch_id", 0)), list(self._views.values())
        if watch_id == -1:
            for view in views:
                view._advance(int(response["header"].get("revision", 0)))
        elif events := response.get("events"):
            views[watch_id - 1]._apply(events)
        elif not response.get("created"):
            views[watch_id - 1]._advance(int(response["header"].get("revision", 0)))
        self._check_goal()

    def _set_goal(self, goal: Origin) -> None:
        self._goal, self._goal_set_at, self._is_goal_reached = goal, now(), False
        self._check_goal()

    def _check_goal(self) -> None:
        views = self._views.values()
        if not self._is_goal_reached and all(v._revision >= self._goal.revision for v in views):
            self._is_goal_reached = True
            for view in views:
                view._confirm(self._goal.sent)

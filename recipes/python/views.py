"""Local copies of keys and prefixes."""

from dataclasses import dataclass
from threading import Event

from store import BRIEF, Json, Store, decode, decode_key, encode, now, range_of, repeat


@dataclass(frozen=True)
class View:
    entries: dict[str, str]
    revision: int

    def after(self, events: list[Json]) -> "View":
        entries = dict(self.entries)
        for event in events:
            key = decode_key(event["kv"]["key"])
            if event.get("type") == "DELETE":
                entries.pop(key, None)
            else:
                entries[key] = decode(event["kv"].get("value", ""))
        return View(entries, int(events[-1]["kv"]["mod_revision"]))


class Views:
    """Lists up to 128 ranges at one revision, and follows them until `stop` is set."""

    def __init__(self, store: Store, stop: Event, names: list[str]) -> None:
        self._store, self._stop, self._names = store, stop, names
        self._list()
        if names:
            repeat(self._follow, stop)

    def __getitem__(self, name: str) -> dict[str, str]:
        """The keys and values of a range. Later changes do not alter what is returned."""
        return self._views[self._names.index(name)].entries

    def silence(self) -> float:
        """Seconds since the views were known to be current. Over 15, they may be stale."""
        return now() - self._current_at

    def _list(self) -> None:
        self._is_listed = False
        reads = [{"request_range": range_of(name)} for name in self._names]
        reply, sent = self._store.call("kv/txn", {"success": reads}, self._stop)
        revision = int(reply["header"]["revision"])
        self._views = [
            View({decode_key(kv["key"]): decode(kv.get("value", "")) for kv in kvs}, revision)
            for kvs in (
                read["response_range"].get("kvs", []) for read in reply.get("responses", [])
            )
        ]
        self._cluster, self._is_listed = reply["header"]["cluster_id"], True
        self._goal, self._goal_at, self._current_at = revision, sent, sent

    def _follow(self) -> None:
        """One round. Its goal is a revision read from the store, since a watch may be silent."""
        if not self._is_listed:
            self._list()
        # A watch id of 0 would leave the choice to the node.
        watches = [
            range_of(name) | {"start_revision": view.revision + 1, "watch_id": place + 1}
            for place, (name, view) in enumerate(zip(self._names, self._views))
        ]
        round_ends = now() + 5
        for response in self._store.watch(watches):
            if self._stop.is_set() or response["header"]["cluster_id"] != self._cluster:
                break
            self._apply(response)
            if self._check_goal() and now() > round_ends:
                break
        if self._check_goal():
            self._set_goal()
        else:
            # History is compacted, or the watch cannot bring it.
            self._list()

    def _apply(self, response: Json) -> None:
        watch_id = int(response.get("watch_id", 0))
        if watch_id == -1:
            reached = int(response["header"].get("revision", 0))
            self._views = [View(view.entries, max(view.revision, reached)) for view in self._views]
        elif events := response.get("events"):
            self._views[watch_id - 1] = self._views[watch_id - 1].after(events)

    def _set_goal(self) -> None:
        read = {"key": encode(self._names[0]), "count_only": True}
        reply, sent = self._store.call("kv/range", read, self._stop, BRIEF)
        cluster, goal = reply["header"]["cluster_id"], int(reply["header"]["revision"])
        if cluster != self._cluster or any(view.revision > goal for view in self._views):
            # The cluster has started again from nothing.
            self._list()
        else:
            self._goal, self._goal_at = goal, sent
            self._check_goal()

    def _check_goal(self) -> bool:
        if is_reached := all(view.revision >= self._goal for view in self._views):
            self._current_at = self._goal_at
        return is_reached

"""Local copies of keys and prefixes."""

from dataclasses import dataclass
from threading import Event

from store import Json, Store, decode, now, range_of, repeat


@dataclass(frozen=True)
class View:
    entries: dict[str, str]
    revision: int

    def after(self, events: list[Json]) -> "View":
        entries = dict(self.entries)
        for event in events:
            key = decode(event["kv"]["key"])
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
        """Seconds since a node last spoke of these views. Over 15 means that they may be stale."""
        return now() - self._heard_at

    def _list(self) -> None:
        reads = [{"request_range": range_of(name)} for name in self._names]
        reply, self._heard_at = self._store.call("kv/txn", {"success": reads}, self._stop)
        revision = int(reply["header"]["revision"])
        self._views = [
            View({decode(kv["key"]): decode(kv.get("value", "")) for kv in kvs}, revision)
            for kvs in (
                read["response_range"].get("kvs", []) for read in reply.get("responses", [])
            )
        ]

    def _follow(self) -> None:
        # A watch id of 0 would leave the choice to the node.
        watches = [
            range_of(name) | {"start_revision": view.revision + 1, "watch_id": place + 1}
            for place, (name, view) in enumerate(zip(self._names, self._views))
        ]
        for response in self._store.watch(watches):
            if self._stop.is_set():
                return
            place = int(response.get("watch_id", 0)) - 1
            # History is compacted, or the cluster has started again from nothing.
            if response.get("canceled") or (
                int(response["header"].get("revision", 0)) < self._views[place].revision
            ):
                self._list()
                return
            if events := response.get("events"):
                self._views[place] = self._views[place].after(events)
            self._heard_at = now()

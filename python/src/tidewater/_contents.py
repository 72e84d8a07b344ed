"""The keys of a view, which any thread or signal handler may read without a lock."""

from types import MappingProxyType

from ._wire import KeyValue

# A key, and whether it was deleted.
Change = tuple[KeyValue, bool]


class Contents:
    """Some keys and the changes since. They are merged only when somebody looks, or there are many."""

    def __init__(self, base: MappingProxyType[str, KeyValue], changes: list[Change]) -> None:
        # Later contents append to the same list.
        self._base, self._changes, self._count = base, changes, len(changes)
        self._merged: MappingProxyType[str, KeyValue] | None = None

    def kvs(self) -> MappingProxyType[str, KeyValue]:
        if self._merged is None:
            kvs = self._base.copy()
            for kv, is_deleted in self._changes[: self._count]:
                if is_deleted:
                    kvs.pop(kv.key, None)
                else:
                    kvs[kv.key] = kv
            self._merged = MappingProxyType(kvs)
        return self._merged

    def after(self, changes: list[Change]) -> "Contents":
        """Only the event loop may call this, and only on the latest contents."""
        if self._merged is not None or self._count > len(self._base) // 2:
            return Contents(self.kvs(), changes)
        # It also drops those of an earlier call whose result was lost for lack of memory.
        self._changes[self._count :] = changes
        return Contents(self._base, self._changes)

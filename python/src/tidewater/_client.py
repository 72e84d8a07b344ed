"""The client, for asyncio."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import Self
from weakref import WeakSet

from . import _keys
from ._closing import Closing
from ._keys import TIMEOUT, Fence
from ._learning import keep_learning
from ._nodes import Nodes
from ._registrar import Registrar
from ._session import Session
from ._store import Password, Store
from ._tls import Tls
from ._views import Views
from ._waiting import Tasks
from .errors import Closed

# The defaults, in seconds.
TTL, STALE_AFTER = 10, 15.0


class Client:
    """A cluster's client. It connects at its first call, and belongs to that event loop.

    `endpoints` is a list, or one text with commas. A `password` that is a function is called at
    each login. A view is stale if it was last known to be current `stale_after` seconds ago.
    `fixed_endpoints` keeps it from falling back on other nodes that the cluster names.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        tls: Tls | None = None,
        user: str | None = None,
        password: Password | None = None,
        stale_after: float = STALE_AFTER,
        fixed_endpoints: bool = False,
    ) -> None:
        if not stale_after >= 1:
            raise ValueError(f"stale_after must be at least 1 s, not {stale_after!r}")
        self._nodes, self._stale_after = Nodes(endpoints, tls), stale_after
        self._store = Store(self._nodes, user, password)
        self._sessions: set[Session] = set()
        self._views: WeakSet[Views] = WeakSet()
        self._listings = Tasks()
        self._would_learn = not fixed_endpoints
        self._closing: Closing | None = None

    async def join(
        self,
        *,
        ttl: int = TTL,
        keys: Mapping[str, str] | None = None,
        follow: Sequence[str] = (),
        patient: bool = False,
        elections: Mapping[str, str] | None = None,
        timeout: float | None = None,
    ) -> Session:
        """Opens a session with its keys, its views and its places in elections, in two round trips.

        `elections` has the value that observers see for each name. Call `lead` for each, or the
        session may hold a leadership and do nothing with it.
        """
        if self._closing:
            raise Closed("the client is closed")
        registrar = Registrar(self._store, ttl, keys or {}, elections or {})
        views = Views(self._store, follow, self._stale_after, patient)
        session = Session(registrar, views, self._sessions)
        self._views.add(views)
        listing = self._listings.start(views._start())
        try:
            async with self._store.limit(timeout):
                await registrar.start(listing)
        except BaseException:
            listing.cancel()
            await views.close()
            session._begin_closing()
            raise
        if self._would_learn:
            self._would_learn = False
            self._store.tasks.start(keep_learning(self._store, self._nodes))
        return session

    async def follow(
        self, names: Sequence[str], *, patient: bool = False, timeout: float | None = None
    ) -> Views:
        """Keeps views without a session. A name that ends in a slash is a prefix.

        The changes of `patient` views may come up to 3 s late, in fewer packets.
        """
        views = Views(self._store, names, self._stale_after, patient)
        self._views.add(views)
        async with self._store.limit(timeout):
            await views._start()
        return views

    async def get(self, key: str, *, timeout: float | None = TIMEOUT) -> str | None:
        """Returns a key's latest value, or None if it is absent."""
        return await _keys.get(self._store, key, timeout)

    async def put(
        self, key: str, value: str, *, fence: Fence | None = None, timeout: float | None = TIMEOUT
    ) -> int:
        """Puts a key that has no lease, and returns the revision."""
        return await _keys.write(self._store, _keys.put(key, value), fence, timeout)

    async def delete(
        self, key: str, *, fence: Fence | None = None, timeout: float | None = TIMEOUT
    ) -> int:
        """Deletes a key if it is there, and returns the store's revision."""
        return await _keys.write(self._store, _keys.delete(key), fence, timeout)

    async def close(self) -> None:
        """Closes the client's sessions as `Session.close` does, and its views and connections."""
        if not self._closing:
            sessions = [*self._sessions]
            self._closing = Closing(sessions, self._close([s._begin_closing() for s in sessions]))
        try:
            await self._closing.wait()
        finally:
            for views in self._views:
                await views.close()

    async def _close(self, sessions: list[Closing]) -> None:
        try:
            await asyncio.gather(*(each.task for each in sessions))
        finally:
            self._store.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

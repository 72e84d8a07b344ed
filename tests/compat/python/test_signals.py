"""A signal's handler runs at each point in turn at which the library could be interrupted."""

import gc
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import count

from rig import LONG_TTL, NodeTest
from tidewater import Client, Closed


def interrupted(point: int, handler: Callable[[], object], work: Callable[[], object]) -> bool:
    """Tells whether the work got so far. Python runs handlers as functions begin and calls end."""
    points = count()

    def at_event(_frame: object, event: str, _: object) -> None:
        if event in ("call", "c_return") and next(points) == point:
            sys.setprofile(None)
            handler()

    try:
        with suppress(KeyboardInterrupt):
            sys.setprofile(at_event)
            work()
            sys.setprofile(None)
    finally:
        sys.setprofile(None)
    return next(points) > point


def ctrl_c() -> None:
    raise KeyboardInterrupt


class SignalTest(NodeTest):
    async def asyncSetUp(self) -> None:
        await super().asyncSetUp()
        # A lock must not wait for it, and it would run other code under the handler.
        gc.disable()
        self.addCleanup(gc.enable)
        self.blocking = self.enterContext(Client(self.cluster.endpoints))
        self.session = self.blocking.join(ttl=LONG_TTL, follow=["v/"])

    def at_every_point(self, handler: Callable[[], object], work: Callable[[], object]) -> None:
        self.assertGreater(next(n for n in count() if not interrupted(n, handler, work)), 1)

    async def test_a_handler_may_call_the_client(self) -> None:
        view, values = self.session.views["v/"], map(str, count())

        def put_and_see() -> None:
            self.blocking.put("v/x", value := next(values))
            while view.snapshot().values.get("v/x") != value:
                self.blocking.get("v/x")

        self.at_every_point(put_and_see, view.snapshot)
        self.at_every_point(put_and_see, lambda: self.blocking.get("v/x"))

    async def test_a_handler_may_close_the_client(self) -> None:
        for point in count():
            with Client(self.cluster.endpoints) as client, suppress(Closed):
                if not interrupted(point, client.close, lambda: client.get("x")):
                    break

    async def test_ctrl_c_leaves_the_client_working(self) -> None:
        self.at_every_point(ctrl_c, lambda: self.blocking.get("x"))
        self.assertIsNone(self.blocking.get("x"))

    async def test_ctrl_c_leaves_no_lock_taken(self) -> None:
        names = (f"l/{n}" for n in count())

        def lock(name: str) -> None:
            with self.session.lock(name):
                pass

        def try_lock(name: str) -> None:
            with self.session.try_lock(name):
                pass

        def lead(name: str) -> None:
            self.session.lead(name, lambda _: None)

        for work in (lock, try_lock, lead):
            for point, name in enumerate(names):
                if not interrupted(point, ctrl_c, partial(work, name)):
                    break
        await self.until_count("l/", 0)

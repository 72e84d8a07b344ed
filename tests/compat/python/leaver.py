"""Leaves while it works under a grant. tests/go/beliefs/leaving_test.go has what it is told."""

import signal
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event, main_thread

from tidewater import Client

endpoint, ttl, way = sys.argv[1:]


class Round:
    def __init__(self) -> None:
        self.client = Client(endpoint, fixed_endpoints=True)
        self.session = self.client.join(ttl=int(ttl))
        self.should_leave = Event()

    def hold(self, kind: str) -> None:
        if kind == "lead":
            self.session.lead("job", lambda grant: self.work(grant.wait_ended))
        elif kind == "partition":
            self.session.assign("job", 1, lambda _, __, stop: self.work(stop.wait), gather=0)
        else:
            limit = 2 if kind == "permit" else None
            with self.session.lock("job", shared=kind == "read", limit=limit) as grant:
                self.work(grant.wait_ended)

    def work(self, await_stop: Callable[[], object]) -> None:
        spare = self.session.acquire("spare")
        print("working", flush=True)
        sys.stdin.readline()
        self.should_leave.set()
        if way == "own":
            self.leave()
        await_stop()
        if way == "abandoned":
            signal.pthread_kill(main_thread().ident or 0, signal.SIGINT)
        spare.release()
        print("told", flush=True)
        sys.stdin.readline()

    def leave(self) -> None:
        if way not in ("session", "client"):
            self.session.deregister()
            self.session.acquire("drain").release()
        (self.session if way == "session" else self.client).close()


signal.signal(signal.SIGINT, signal.default_int_handler)
with ThreadPoolExecutor(1) as worker:
    while order := sys.stdin.readline().strip():
        played = Round()
        holding = worker.submit(played.hold, order)
        played.should_leave.wait()
        with suppress(KeyboardInterrupt):
            if way != "own":
                played.leave()
        holding.result()
        print("left", flush=True)

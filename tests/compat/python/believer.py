"""The package's subject in the test of beliefs, tests/go/beliefs.

It stands for election, registers and follows both until SIGTERM, and prints its beliefs.
"""

import json
import logging
import os
import signal
import sys
import time
from contextlib import suppress
from threading import Event, Thread

from tidewater import (
    Client,
    Fenced,
    Grant,
    OutcomeUnknown,
    Registration,
    Session,
    Stopped,
    TimedOut,
)

# These match the test's own. Times are in seconds.
ELECTION, SERVICE, TTL, STEP = "settlement", "/services/workers/", 3, 0.05

name, stop = sys.argv[1], Event()


def now() -> dict[str, int]:
    secs, nanos = divmod(time.clock_gettime_ns(time.CLOCK_MONOTONIC), 10**9)
    return {"secs": secs, "nanos": nanos}


def report(kind: str, **belief: object) -> None:
    # One write for each line keeps the threads' lines apart.
    os.write(1, f"{json.dumps({kind: belief})}\n".encode())


def write(grant: Grant) -> None:
    sent = now()
    with suppress(OutcomeUnknown, TimedOut):
        revision = None
        with suppress(Fenced):
            revision = grant.put("ledger", "entry", timeout=TTL)
        report("Wrote", token=grant.token, sent=sent, revision=revision)


def work(grant: Grant) -> None:
    def keep_writing() -> None:
        while not grant.wait_ended(STEP) and not stop.is_set():
            write(grant)

    writer = Thread(target=keep_writing)
    writer.start()
    began = now()
    while grant.is_held() and not stop.is_set():
        time.sleep(STEP)
        report("Acted", token=grant.token, began=began, ended=now())
        began = now()
    writer.join()
    # This write stands for a step that was paused between asking and writing.
    write(grant)


def keep_showing(session: Session) -> None:
    while not stop.wait(STEP):
        # The time is taken first, so that a pause in between cannot make a view look worse.
        at = now()
        is_listed = session.registration() is Registration.LISTED
        report("Showed", scope={"Instance": name}, at=at, facts={name: name} if is_listed else None)

        view = session.views[SERVICE].snapshot()
        facts = {key.removeprefix(SERVICE): value for key, value in view.values.items()}
        report("Showed", scope="Instances", at=at, facts=None if view.is_stale else facts)

        view = session.views[f"{ELECTION}/"].snapshot()
        facts = {"(leader)": str(view.leader.create_revision)} if view.leader else {}
        report("Showed", scope="Leader", at=at, facts=None if view.is_stale else facts)


logging.basicConfig(level=logging.ERROR)
signal.signal(signal.SIGTERM, lambda *_: stop.set())
with (
    Client(os.environ["TIDEWATER_ENDPOINTS"], stale_after=TTL, fixed_endpoints=True) as client,
    suppress(Stopped),
):
    session = client.join(
        ttl=TTL,
        keys={SERVICE + name: name},
        follow=[SERVICE, f"{ELECTION}/"],
        elections={ELECTION: name},
        stop=stop,
    )
    Thread(target=keep_showing, args=[session], daemon=True).start()
    session.lead(ELECTION, work, stop=stop)

"""Writes, views and takes a lock. tests/go/internal/witness describes and checks its reports."""

import itertools
import json
import os
import sys
import time
from threading import Thread

from tidewater import Client, OutcomeUnknown, TidewaterError, Tls

RANGES, WRITERS, STEPS_IN_A_HOLD = 16, 4, 25
# These times are in seconds.
TTL, STEP, VIEW_INTERVAL = 3, 0.04, 0.25
PREFIXES = [f"data/{index}/" for index in range(RANGES)]

name, endpoints, ca, cert, key = sys.argv[1:]
client = Client(endpoints, tls=Tls(ca, cert, key), stale_after=TTL, fixed_endpoints=True)


def report(kind: str, **fields: object) -> None:
    line = json.dumps({"Kind": kind, "After": time.monotonic_ns(), **fields})
    os.write(1, f"{line}\n".encode())


def write(writer: str) -> None:
    for n in itertools.count():
        index, value = n % RANGES, f"{writer}-{n}"
        try:
            revision = client.put(PREFIXES[index] + writer, value, timeout=TTL)
        except TidewaterError as error:
            revision = -1 if isinstance(error, OutcomeUnknown) else 0
        report("wrote", Range=index, Value=value, Revision=revision)
        time.sleep(STEP)


def view() -> None:
    views = client.follow(PREFIXES)
    while True:
        for index, prefix in enumerate(PREFIXES):
            before, shown = time.monotonic_ns(), views[prefix].snapshot()
            report(
                "showed",
                Range=index,
                Before=before,
                Revision=shown.revision,
                ModRevisions=[kv.mod_revision for kv in shown.kvs.values()],
                Age=round(shown.age * 1e9),
                IsFresh=not shown.is_stale,
            )
        time.sleep(VIEW_INTERVAL)


for number in range(WRITERS):
    Thread(target=write, args=[f"{name}-{number}"], daemon=True).start()
Thread(target=view, daemon=True).start()
session = client.join(ttl=TTL)
while True:
    with session.lock("lock") as grant:
        for _ in range(STEPS_IN_A_HOLD):
            asked = time.monotonic_ns()
            if grant.is_held():
                report("held", Revision=grant.token, Before=asked)
            time.sleep(STEP)

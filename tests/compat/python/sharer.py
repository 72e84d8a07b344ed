"""The package's subject in the check that tests/go/internal/holds describes."""

import os
import sys
import threading
import time
import traceback
from contextlib import suppress

import tidewater

# Seconds between two steps of work.
STEP = 0.02
STEPS_PER_LOCK = 4
# Only one in so many grants writes, since a holder whose write hangs reports nothing.
WRITING_SHARE = 4


def write(grant: tidewater.Grant) -> int:
    with suppress(tidewater.TidewaterError):
        return grant.put("/written", "")
    return 0


def report(*fields: object) -> None:
    os.write(1, (" ".join(map(str, fields)) + "\n").encode())


def act(kind: str, partition: int, grant: tidewater.Grant, steps: int) -> None:
    for _ in range(steps):
        now, revision = time.monotonic_ns(), 0
        if not grant.is_held():
            return
        if (grant.token + partition) % WRITING_SHARE == 0:
            revision = write(grant)
        report(kind, partition, grant.token, now, revision)
        time.sleep(STEP)


def contend(session: tidewater.Session, kind: str, name: str, limit: int | None = None) -> None:
    with suppress(tidewater.Closed):
        while True:
            # The rest lets readers gather between two writers.
            time.sleep(1 if kind == "writer" else 0)
            with session.lock(name, shared=kind == "reader", limit=limit) as grant:
                act(kind, 0, grant, STEPS_PER_LOCK)


def own(partition: int, grant: tidewater.Grant, stopping: threading.Event) -> None:
    while grant.is_held() and not stopping.is_set():
        act("partition", partition, grant, 1)
    # A partition must not move while its work is slow to stop.
    act("partition", partition, grant, STEPS_PER_LOCK)
    if not grant.is_held():
        # Only the fence stops this write from being applied beside a successor's.
        report("partition", partition, grant.token, 0, write(grant))


def crash(failure: threading.ExceptHookArgs) -> None:
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def main() -> None:
    threading.excepthook = crash
    ttl, limit, partitions = map(int, sys.argv[2:])
    with tidewater.Client(sys.argv[1]) as client:
        session = client.join(ttl=ttl)
        for lock in [("permit", "/pool", limit), ("reader", "/table"), ("writer", "/table")]:
            threading.Thread(target=contend, args=(session, *lock), daemon=True).start()
        assignment = "/orders", partitions, own
        threading.Thread(target=session.assign, args=assignment, daemon=True).start()
        sys.stdin.read()


if __name__ == "__main__":
    main()

"""A service: ID ENDPOINTS TTL ELECTION [USER]. Each line begins with a kind and a time in milliseconds."""

import logging
import os
import sys
import threading
import time

import tidewater

name, endpoints, ttl, election, *user = sys.argv[1:]
logging.basicConfig(format="%(created).3f %(message)s")
ms = lambda: int(time.time() * 1000)
say = lambda *words: os.write(1, (" ".join(map(str, words)) + "\n").encode())
client = tidewater.Client(endpoints, **({"user": user[0], "password": "pw"} if user else {}))
session = client.join(
    ttl=int(ttl),
    keys={f"/services/s/{name}": f"10.0.0.1:{os.getpid()}"},
    follow=["/config/", election + "/"],
    elections={election: name},
)
say("J", ms())


def report():
    while True:
        at, view, leader = (
            ms(),
            session.views["/config/"].snapshot(),
            session.views[election + "/"].snapshot().leader,
        )
        say(
            "S",
            at,
            session.registration().name,
            int(view.age * 1000),
            view.is_stale,
            view.revision,
            len(view.kvs),
            sum(it.mod_revision % 1000003 for it in view.kvs.values()),
            leader.value if leader else "-",
        )
        time.sleep(0.1)


def write():
    for n in range(10**9):
        at = ms()
        try:
            outcome = client.put(f"/w/{name}/{n}", "x")
        except tidewater.OutcomeUnknown as error:
            outcome = f"unknown {error}"
        except tidewater.TidewaterError as error:
            outcome = f"no {error}"
        say("W", at, ms(), n, outcome)
        time.sleep(0.2)


def work(grant):
    say("B", ms(), grant.token)
    while (at := ms()) and grant.is_held():
        say("L", at, grant.token)
        time.sleep(0.02)


for each in [report] + [write] * (not os.environ.get("NO_WRITES")):
    threading.Thread(target=each, daemon=True).start()
if os.environ.get("PARTITIONS"):
    sys.exit(
        session.assign(
            election + "-parts", 1, lambda number, grant, stopping: work(grant), gather=0
        )
    )
session.lead(election, work)

"""Uses the Python package. tests/go/beliefs/member_test.go has its settings and its answers."""

import logging
import os
import sys
import time
from contextlib import suppress
from logging.handlers import BufferingHandler
from threading import Thread

from tidewater import Client, Grant, OutcomeUnknown, Session, TidewaterError, Tls

tls = None
if folder := os.environ.get("TLS"):
    tls = Tls(f"{folder}/ca.pem", f"{folder}/cert.pem", f"{folder}/key.pem")
    print("loaded", flush=True)
    sys.stdin.readline()
    if os.environ.get("AFTER_WARNING"):
        logging.getLogger("tidewater").addHandler(warnings := BufferingHandler(100))
        while tls.context() and not warnings.buffer:
            time.sleep(0.02)

password = os.environ.get("PASSWORD")
client = Client(
    sys.argv[1],
    tls=tls,
    user=password and "root",
    password=password,
    fixed_endpoints="LEARNS" not in os.environ,
)
names = os.environ.get("VIEWS", "").split()
views = client.follow(names, patient="PATIENT" in os.environ)
grant: Grant | None = None
thrown = 0


def work(granted: Grant) -> None:
    global grant
    grant = granted
    granted.wait_ended()


def lead(session: Session, election: str) -> None:
    global thrown
    while True:
        try:
            session.lead(election, work)
        except TidewaterError:
            thrown += 1
            time.sleep(0.02)


def lead_and_try(election: str) -> str:
    def work_once(_: Grant) -> None:
        print("leading", flush=True)
        if sys.stdin.readline().strip() == "fail":
            raise ValueError("the work failed")

    with suppress(ValueError):
        session.lead(election, work_once)
    with session.try_lock(election) as taken:
        return "true" if taken else "false"


def read(name: str) -> None:
    session.acquire(name, shared=True).release()


def outcome(call: str) -> str:
    try:
        if call == "leave":
            session.close()
        elif call == "put":
            client.put("written", "")
        else:
            client.get("written")
    except TidewaterError as error:
        return "unknown" if isinstance(error, OutcomeUnknown) else "failed"
    return "done"


if key := os.environ.get("KEY"):
    session = client.join(ttl=8, keys={key: "member", f"{key}2": "member"})
    if (election := os.environ.get("ELECTION")) and "ONCE" not in os.environ:
        Thread(target=lead, args=[session, election], daemon=True).start()
for name in os.environ.get("READS", "").split():
    Thread(target=read, args=[name], daemon=True).start()
for question in sys.stdin:
    if question.strip() == "lead":
        print(lead_and_try(os.environ["ELECTION"]), flush=True)
        continue
    if question.strip():
        print(outcome(question.strip()), flush=True)
        continue
    snapshots = [views[name].snapshot() for name in names]
    silence = int(max((each.age for each in snapshots), default=0) * 1000)
    keys = sum(len(each.kvs) for each in snapshots)
    x = snapshots[0].kvs.get(f"{names[0]}x") if names else None
    token = grant.token if grant and grant.is_held() else 0
    print(token, thrown, keys, x.value if x else 0, silence, flush=True)

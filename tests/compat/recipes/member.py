"""Uses the Python recipes. tests/go/compat/member_test.go has its settings and its answers."""

import os
import socket
import sys
import time
from pathlib import Path
from threading import Event, Thread

from etcd3gw.exceptions import Etcd3Exception
from locks import Candidacy, Grant
from session import Session
from store import Store
from views import Views

if hosts := os.environ.get("HOSTS"):
    known = [line.split() for line in Path(hosts).read_text().splitlines()]
    look_up = socket.getaddrinfo
    socket.getaddrinfo = lambda host, *args, **kwargs: [  # type: ignore[assignment, unused-ignore]
        found
        for address in [address for address, name in known if name == host] or [host]
        for found in look_up(address, *args, **kwargs)
    ]

store, stop = Store(sys.argv[1].split(",")), Event()
names = os.environ.get("VIEWS", "").split()
views = Views(store, stop, names)
grant: Grant | None = None
thrown = 0


def work(granted: Grant) -> None:
    global grant
    grant = granted
    while granted.is_held():
        time.sleep(0.02)


def lead(candidacy: Candidacy) -> None:
    global thrown
    while True:
        try:
            candidacy.lead(work, stop)
        except Etcd3Exception:
            thrown += 1


if key := os.environ.get("KEY"):
    session = Session(store, stop, 8, {key: "member", f"{key}2": "member"})
    if election := os.environ.get("ELECTION"):
        Thread(target=lead, args=[Candidacy(session, election)], daemon=True).start()
for question in sys.stdin:
    silence = int(views.silence() * 1000)
    keys = sum(len(views[name]) for name in names)
    value = views[names[0]].get(f"{names[0]}x", "0") if names else "0"
    print(grant.token if grant and grant.is_held() else 0, thrown, keys, value, silence, flush=True)

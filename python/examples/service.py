"""A service that registers, follows its peers, and writes to a ledger while it leads.

python service.py ID DATABASE ENDPOINTS CA_FILE CERT_FILE KEY_FILE
"""

import signal
import sqlite3
import sys
from contextlib import suppress
from threading import Event

from tidewater import Client, Grant, Stopped, Tls

instance, database, endpoints, ca, cert, key = sys.argv[1:]
stop = Event()
for number in (signal.SIGINT, signal.SIGTERM):
    signal.signal(number, lambda *_: stop.set())

db = sqlite3.connect(database, timeout=30)
db.executescript("""
    CREATE TABLE IF NOT EXISTS fences (name TEXT PRIMARY KEY, token INTEGER);
    CREATE TABLE IF NOT EXISTS ledger (token INTEGER, peers INTEGER);
""")
FENCE = """INSERT INTO fences VALUES ('ledger', ?)
    ON CONFLICT (name) DO UPDATE SET token = excluded.token WHERE excluded.token >= fences.token"""


def work(grant: Grant) -> None:
    print("leading", grant.token, flush=True)
    while grant.is_held() and not stop.is_set():
        with db:
            if db.execute(FENCE, [grant.token]).rowcount == 1:
                peers = len(session.views["/services/ledger/"].snapshot().kvs)
                db.execute("INSERT INTO ledger VALUES (?, ?)", [grant.token, peers])
        stop.wait(0.2)
    print("not leading", flush=True)


with Client(endpoints, tls=Tls(ca, cert, key)) as client, suppress(Stopped):
    session = client.join(
        ttl=8,
        keys={f"/services/ledger/{instance}": ""},
        follow=["/services/ledger/"],
        elections={"elections/ledger": instance},
        stop=stop,
    )
    session.lead("elections/ledger", work, stop=stop)
print("stopped")

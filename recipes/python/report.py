"""Takes a lock, and makes a write to the store that only its holder can make.

python report.py NAME ENDPOINTS CA_FILE CERT_FILE KEY_FILE
"""

import sys
from threading import Event

from locks import lock
from store import Store, encode

name, endpoints, ca, cert, key = sys.argv[1:]
store, never = Store(endpoints.split(","), ca, (cert, key)), Event()
with lock(store, never, name) as grant:
    put = {"request_put": {"key": encode("report"), "value": encode(str(grant.token))}}
    reply, _ = store.call("kv/txn", {"compare": [grant.fence()], "success": [put]}, never)
    print(grant.token if reply.get("succeeded") else "the lock was lost")

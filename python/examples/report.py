"""Takes a lock, and makes a write to the store that only its holder can make.

python report.py NAME ENDPOINTS CA_FILE CERT_FILE KEY_FILE
"""

import sys

from tidewater import Client, Tls

name, endpoints, ca, cert, key = sys.argv[1:]
with Client(endpoints, tls=Tls(ca, cert, key)) as client, client.join().lock(name) as grant:
    grant.put("report", str(grant.token))
    print(grant.token)

"""The node's certificate file is dated an hour ahead. A client's certificate starts in a year.

It should be refused. Control: the file has the present date.
"""

import os
import time

from certificates import YEAR, can_write, connect, issue, tls_node
from rig import CONTROL, DIR, until, verdict

node = tls_node()
issue("early", starts_in=YEAR, ends_in=2 * YEAR)
if not CONTROL:
    os.utime(DIR / "server.pem", (time.time() + 3600,) * 2)
wrote = until(lambda: can_write(node, connect(node, "early")), 5)
verdict(wrote, f"a certificate that starts in a year was {'accepted' if wrote else 'refused'}")

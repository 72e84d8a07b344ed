"""A client should not write 5 s after its certificate has expired. Control: a new connection."""

import time

from certificates import can_write, connect, issue, tls_node
from rig import CONTROL, verdict

node = tls_node()
issue("brief", ends_in=5)
connection = connect(node, "brief")
assert can_write(node, connection)
time.sleep(10)
wrote = can_write(node, connect(node, "brief") if CONTROL else connection)
verdict(
    wrote, f"after its certificate had expired, the client {'wrote' if wrote else 'was refused'}"
)

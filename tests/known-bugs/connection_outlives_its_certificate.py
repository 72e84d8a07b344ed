"""None of 20 connections should write 5 s after their certificate expired. Control: only one."""

import time

from certificates import can_write, connect, issue, tls_node
from rig import CONTROL, verdict

node = tls_node()
issue("brief", ends_in=5)
connections = [connect(node, "brief") for _ in range(1 if CONTROL else 20)]
assert all(can_write(node, connection) for connection in connections)
time.sleep(10)
wrote = sum(can_write(node, connection) for connection in connections)
verdict(wrote, f"{wrote} connections wrote after their certificate had expired")

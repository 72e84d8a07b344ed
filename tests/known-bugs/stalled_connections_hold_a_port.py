"""100 connections to the monitoring port send one byte each, and stop. A probe should be answered.

Control: they send nothing, and come from 20 hosts.
"""

import socket
import urllib.request

from rig import CONTROL, NET, cluster, verdict

ADDRESS = f"{NET}.1", 12382
cluster(1, "--listen-metrics-urls=http://{}:{}".format(*ADDRESS))
held = []
for number in range(100):
    source = f"{NET}.{100 + number % 20 * CONTROL}", 0
    held.append(socket.create_connection(ADDRESS, source_address=source))
    held[-1].send(b"" if CONTROL else b"G")
try:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    outcome = opener.open("http://{}:{}/livez".format(*ADDRESS), timeout=5).status
except TimeoutError:
    outcome = "no answer in 5 s"
verdict(outcome != 200, f"the probe got {outcome}")

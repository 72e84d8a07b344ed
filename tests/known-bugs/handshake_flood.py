"""Strangers at many loopback addresses begin more handshakes than a node on one core can make.

A real client, which dials again when it is refused, should get in within 1 s. Control: no flood.
"""

import collections
import contextlib
import os
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import certificates
from certificates import can_write, connect, tls_node
from rig import CLIENT_PORT, CONTROL, TIDEWATER, background, verdict

certificates.NEW_KEY[:] = ["-newkey", "rsa:4096", "-nodes"]
node = tls_node()
node.program = ["taskset", "-c", str(min(os.sched_getaffinity(0))), TIDEWATER, "serve"]
node.stop().start()
out = ssl.MemoryBIO()
with contextlib.suppress(ssl.SSLWantReadError):
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), out, server_hostname="a").do_handshake()
hello = out.read()


def flood(per_second=700):
    held, began = collections.deque(maxlen=11 * per_second), time.time()
    for number in range(10**6):
        source = (f"127.200.{number // 250 % 250}.{number % 250 + 1}", 0)
        with contextlib.suppress(OSError):
            held.append(socket.create_connection((node.host, CLIENT_PORT), source_address=source))
            held[-1].send(hello)
        time.sleep(max(0, began + number / per_second - time.time()))


def wait_to_get_in(number):
    time.sleep(number / 4)
    began = time.time()
    while time.time() < began + 60:
        connection = connect(node, "operator")
        connection.timeout, connection.source_address = 20, (f"127.201.0.{number + 1}", 0)
        if can_write(node, connection):
            break
        time.sleep(0.1)
    return time.time() - began


wait_to_get_in(0)
if not CONTROL:
    background(flood)
    time.sleep(5)
with ThreadPoolExecutor(40) as pool:
    waits = list(pool.map(wait_to_get_in, range(40)))
mean = sum(waits) / len(waits)
verdict(
    max(waits) > 1, f"real clients waited {mean:.1f} s on average, and up to {max(waits):.1f} s"
)

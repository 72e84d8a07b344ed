"""Clients of the JSON gateway that read slowly and never stop, and a node's memory."""

import json
import os
import re
import socket
import time
from pathlib import Path

import rig

MIB = 1 << 20
# Keeps the folder small. It has no part in the bugs.
SMALL_HISTORY = f"--history-budget-bytes={256 * MIB}"


class Readers:
    """Each takes `rate` bytes a second, as a client on a narrow link does."""

    def __init__(self, node, rate):
        self.node, self.rate, self.open, self.ended = node, rate, [], 0
        rig.background(self.read)

    def add(self, path, request):
        """Returns once the reply has begun. False if the call was refused."""
        link, body = socket.socket(), json.dumps(request).encode()
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        link.settimeout(20)
        link.connect((self.node.host, rig.CLIENT_PORT))
        head = f"POST /v3/{path} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n\r\n"
        link.sendall(head.encode() + body)
        if not link.recv(1024).startswith(b"HTTP/1.1 200"):
            return False
        link.setblocking(False)
        self.open.append(link)
        return True

    def read(self):
        for _ in range(800):
            time.sleep(0.25)
            for link in list(self.open):
                try:
                    data = link.recv(self.rate // 4)
                except BlockingIOError:
                    continue
                except OSError:
                    data = b""
                if not data or data.endswith(b"\r\n0\r\n\r\n"):
                    self.open.remove(link)
                    self.ended += 1
                    link.close()


def writer(node, size):
    """Gives a function that puts a value of that size at a key, on one connection."""
    link, value = node.connect(30), rig.b64(os.urandom(size))

    def put(key):
        for _ in range(20):
            link.request("POST", "/v3/kv/put", f'{{"key":"{rig.b64(key)}","value":"{value}"}}')
            reply = link.getresponse()
            if (text := reply.read()) and reply.status == 200:
                return
        raise AssertionError(text)

    return put


def resident(node):
    """MiB of the node's own memory, without files."""
    return (
        int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])
        >> 10
    )


def counted(node):
    """MiB that the node says that it holds for clients."""
    link = node.connect()
    link.request("GET", "/metrics")
    page = link.getresponse().read().decode()
    return round(
        sum(map(float, re.findall(r"^tidewater_client_memory_bytes\S* (\S+)", page, re.MULTILINE)))
        / MIB
    )

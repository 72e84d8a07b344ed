"""A TCP relay before a node's client port. While it is cut it carries nothing, and closes nothing."""

import contextlib
import socket
import time

import rig


class Relay:
    def __init__(self, node):
        self.node, self.is_cut = node, False
        self.listener = socket.create_server((node.host, 0))
        self.endpoint = "{}:{}".format(*self.listener.getsockname())
        rig.background(self.accept)

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection((self.node.host, rig.CLIENT_PORT))
            except OSError:
                near.close()
                continue
            rig.background(self.pump, near, far)
            rig.background(self.pump, far, near)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 16):
                while self.is_cut:
                    time.sleep(0.02)
                sink.sendall(chunk)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

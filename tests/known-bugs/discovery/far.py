"""Clients in the network namespace `far`, which reaches the nodes over a TUN link that delays every packet."""

import collections
import fcntl
import os
import select
import struct
import subprocess
import time

import rig

UNDER = ["nsenter", "--net=/run/netns/far"]


class Link:
    def __init__(self, nodes, round_trip):
        """Call it before the nodes start."""
        self.delay, self.dark = round_trip / 2, set()
        ends = []
        for name in b"t0", b"t1":
            ends.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(ends[-1], 0x400454CA, struct.pack("16sH", name, 0x1001))
        script = """ip netns add far; ip link set t1 netns far; ip link set t0 txqueuelen 10000 up; ip -n far link set t1 txqueuelen 10000 up
            ip -n far link set lo up; ip -n far addr add 10.77.0.200/24 dev t1"""
        for node in nodes:
            address = f"10.77.0.{node.name[1:]}"
            node.host, node.url = address, f"http://{address}:{rig.CLIENT_PORT}"
            node.flags.append("--allow-unauthenticated")
            script += f"; ip addr add {address}/24 dev t0"
        subprocess.run(["bash", "-ec", script], check=True)
        rig.background(self.carry, ends)

    def carry(self, ends):
        queue = collections.deque()
        while True:
            for end in select.select(
                ends, [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1
            )[0]:
                try:
                    for _ in range(64):
                        packet = os.read(end, 2048)
                        if packet[15] not in self.dark and packet[19] not in self.dark:
                            queue.append(
                                (time.monotonic() + self.delay, ends[end == ends[0]], packet)
                            )
                except BlockingIOError:
                    pass
            while queue and queue[0][0] <= time.monotonic():
                os.write(*queue.popleft()[1:])

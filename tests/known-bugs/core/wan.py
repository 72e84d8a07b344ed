"""A second site behind a link with a delay, which can go down. Run it isolated, as root.

Near nodes are at 10.78.0.N on this namespace's loopback, and far ones at 10.78.1.N in the namespace `far`.
"""

import fcntl
import os
import queue
import struct
import time

import rig

TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
rig.NET = "10.78.0"


class Link:
    delay, is_up = 0.0, True  # Seconds each way.
    on_packet = None  # Sees each packet that the far site sends, before its fate is decided.


def tunnel(name):
    fd = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(fd, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_HEADERS))
    return fd


def carry(source, sink):
    flying = queue.SimpleQueue()

    def deliver():
        while True:
            due, packet = flying.get()
            if (left := due - time.monotonic()) > 0:
                time.sleep(left)
            os.write(sink, packet)

    rig.background(deliver)
    while True:
        packet = os.read(source, 1 << 16)
        # The script's own calls stand for clients beside each node.
        if rig.CLIENT_PORT in struct.unpack("!HH", packet[20:24]):
            os.write(sink, packet)
            continue
        if Link.on_packet and source == far_end:
            Link.on_packet(packet)
        if Link.is_up:
            flying.put((time.monotonic() + Link.delay, packet))


near_end, far_end = tunnel("near0"), tunnel("far0")
rig.run(
    "sh",
    "-ec",
    """ip netns add far; ip link set far0 netns far
    ip link set near0 up txqueuelen 10000; ip -n far link set far0 up txqueuelen 10000; ip -n far link set lo up
    for n in 1 2 3 4 5 6 7; do ip addr add 10.78.0.$n/32 dev lo; ip -n far addr add 10.78.1.$n/32 dev lo; done
    ip route add 10.78.1.0/24 dev near0; ip -n far route add 10.78.0.0/24 dev far0""",
)
rig.background(carry, near_end, far_end)
rig.background(carry, far_end, near_end)


def near(number):
    return rig.Node(number, flags=["--allow-unauthenticated"])


def far(number):
    rig.NET = "10.78.1"
    node = near(number)
    rig.NET = "10.78.0"
    node.program = ["nsenter", "--net=/run/netns/far", *node.program]
    return node


def found(nodes):
    for node in nodes:
        node.members = nodes
    return rig.found(nodes)

"""Narrows the loopback device. Use it only in a network namespace of your own."""

import socket

import rig


def narrow_loopback(rate):
    others = [
        name
        for _, name in socket.if_nameindex()
        if "UP" in rig.run("ip", "-br", "link", "show", name).stdout
    ]
    assert others == ["lo"], "run this in a network namespace of its own"
    rig.run("ip", "link", "set", "lo", "mtu", 1500)
    rig.run(
        "tc",
        "qdisc",
        "replace",
        "dev",
        "lo",
        "root",
        "tbf",
        "rate",
        rate,
        "burst",
        "16k",
        "latency",
        "20ms",
    )

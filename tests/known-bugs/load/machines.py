"""Gives each node a network namespace. Import it before `rig`. It needs root, `ip` and `tc`."""

import os

os.environ["NET"] = "10.13.0"

from rig import NET, run


def shell(*commands):
    for command in commands:
        run(*command.split())


shell("ip link add hub type bridge", f"ip addr add {NET}.254/24 dev hub", "ip link set hub up")


def machine(node, megabytes=None, queue="256k"):
    """Call it before the node starts. Its link carries that many MB a second, each way.

    The queues are a hop away, since TCP gives a connection up soon if its own machine drops the packets.
    """
    name = node.name
    shell(
        f"ip netns add {name}",
        f"ip link add {name}-switch up type bridge",
        f"ip link add {name} type veth peer name eth0 netns {name}",
        f"ip link add {name}-out type veth peer name {name}-in",
        f"ip link set {name} master {name}-switch up",
        f"ip link set {name}-out master {name}-switch up",
        f"ip link set {name}-in master hub up",
        f"ip -n {name} addr add {node.host}/24 dev eth0",
        f"ip -n {name} link set eth0 up",
        f"ip -n {name} link set lo up",
    )
    if megabytes:
        bucket = f"root tbf rate {megabytes * 8000:.0f}kbit burst 128k limit {queue}"
        shell(f"tc qdisc add dev {name}-in {bucket}", f"tc qdisc add dev {name}-out {bucket}")
    node.program = ["nsenter", f"--net=/run/netns/{name}", *node.program]
    node.flags += ["--allow-unauthenticated"] + ["--initial-cluster-state=new"] * (
        len(node.members) > 1
    )
    return node

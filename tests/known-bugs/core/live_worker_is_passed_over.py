"""A worker that has just been dealt a partition is passed over at once, by a node's stale note of an earlier lag.

Workers ask node 1. Twice, 12 s apart, a third worker leaves, and `second` asks node 2 before `first` has asked again.
Control: it asks node 1 the first time.
"""

import time

import rig

one, two, _ = rig.cluster(3)


def join():
    lease = one.grant(600)
    key = f"job/{int(lease):x}-1+partitions=6"
    return {"key": rig.b64(key), "token": one.put(key, lease=lease), "lease": lease}


def ask(worker, node=one):
    partitions = node.must("sharing/assign", {"claim": worker}).get("partitions", [])
    for partition in partitions:
        if partition.get("should_release"):
            node.must("kv/deleterange", {"key": partition["key"]})
    return len(partitions)


def settle(*workers):
    assert rig.until(lambda: {ask(it) for it in workers} == {6 // len(workers)})


first, second, third = join(), join(), join()
settle(first, second, third)
one.must("lease/revoke", {"ID": third["lease"]})
ask(second, one if rig.CONTROL else two)
settle(first, second)
third, began = join(), time.monotonic()
while time.monotonic() < began + 12:
    one.put("other")
    settle(first, second, third)
    time.sleep(0.2)

began = time.monotonic()
one.must("lease/revoke", {"ID": third["lease"]})
has = [ask(second, two) for _ in range(3)][-1]
took = time.monotonic() - began
version = one.must("kv/range", {"key": first["key"]})["kvs"][0]["version"]
assert took < 5
settle(first, second)
rig.verdict(
    has > 3,
    f"{took * 1000:.0f} ms after a worker left, one of two live workers has {has} of 6 partitions; the other's claim has version {version}",
)

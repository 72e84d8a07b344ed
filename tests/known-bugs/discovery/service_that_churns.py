"""What a start costs when a service's instances keep being replaced.

loop:   one instance crashes 500 times, under new names, with a TTL of 10 minutes. A start should
        not have to read them all. Control: it keeps its name.
square: each instance watches its own service, and all restart. Twice the instances should not take
        four times the events. Control: only one of them watches.
"""

import sys

import rig

[node] = rig.cluster(1)


def register(service, name):
    return node.put(f"/services/{service}/{name}", "10.0.0.1:80", lease=node.grant(600))


def events_in_a_restart(service, size):
    end = rig.b64(f"/services/{service}0")
    watchers = 1 if rig.CONTROL else size
    watches = [node.watch(f"/services/{service}/", 60, range_end=end) for _ in range(watchers)]
    assert all(next(it)["created"] for it in watches)
    last = max(register(service, number) for number in range(size))
    count = 0
    for watch in watches:
        for response in watch:
            count += len(response.get("events", []))
            if any(int(it["kv"]["mod_revision"]) == last for it in response.get("events", [])):
                break
    return count


if sys.argv[1] == "loop":
    for number in range(500):
        register("api", 0 if rig.CONTROL else number)
    listed = int(node.must("kv/range", rig.prefix("/services/api/"))["count"])
    rig.verdict(listed > 1, f"a start reads {listed} listings of one instance")
small, large = events_in_a_restart("a", 20), events_in_a_restart("b", 40)
rig.verdict(large > 3 * small, f"20 instances took {small} events, and 40 took {large}")

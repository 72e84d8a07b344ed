"""A second replica is started on a copy of the first one's folder, and a Lock call waits on the first.

The second replica restarts. The waiter, whose node has no fault, must keep its place.
The control starts the second replica on an empty folder.
"""

import shutil
import signal
import time

from rig import CONTROL, Node, background, cluster, prefix, until, verdict

voters = cluster(3)
first, second = Node(4), Node(5)
first.source, second.source = voters[1], voters[2]
first.start().ready().stop(signal.SIGTERM)
if not CONTROL:
    shutil.copytree(first.data, second.data)
first.start().ready()
second.start().ready()
print(
    "member ids:",
    [it.must("maintenance/status", {})["header"]["member_id"] for it in (first, second)],
)
time.sleep(5)

home, outcomes = voters[0], {}


def line():
    return [
        it["lease"]
        for it in home.must(
            "kv/range", {**prefix("job/"), "sort_target": "CREATE", "sort_order": "ASCEND"}
        ).get("kvs", [])
    ]


def wait(name, node):
    lease, before = home.grant(300), len(line())
    background(lambda: outcomes.update({name: node.lock(lease, 100) or node.error}))
    assert until(lambda: len(line()) > before)


held = home.lock(home.grant(300))
wait("early", first)
wait("late", voters[1])
before = line()
second.stop(signal.SIGTERM).start().ready()
until(lambda: line() != before, 12)
time.sleep(1)
home.must("lock/unlock", {"key": held["key"]})
time.sleep(2)
got = {name: "the lock" if isinstance(it, dict) else it for name, it in outcomes.items()}
verdict(got != {"early": "the lock"}, f"after another replica had restarted, the waiters got {got}")

"""Two Lock calls wait in turn, and the node of the first is paused for 10 s. The holder then unlocks.

Control: no node is paused.
"""

import signal
import time

from rig import CONTROL, background, cluster, prefix, until, verdict

leader, follower, _ = cluster(3, "--freeze-guard=false")
leader.lead()
held = leader.lock(leader.grant(600))
winners = []


def wait_in_line(name, node):
    if node.lock(leader.grant(600), seconds=60):
        winners.append(name)


def line_length():
    return int(leader.must("kv/range", prefix("job/"))["count"])


background(wait_in_line, "first", follower)
assert until(lambda: line_length() == 2)
background(wait_in_line, "second", leader)
assert until(lambda: line_length() == 3)
if not CONTROL:
    follower.process.send_signal(signal.SIGSTOP)
    time.sleep(10)
    follower.process.send_signal(signal.SIGCONT)
    follower.ready()
leader.must("lock/unlock", {"key": held["key"]})
assert until(lambda: winners)
verdict(winners[0] != "first", f"the {winners[0]} waiter won")

"""A node's freeze guard is killed. The node should start another.

Control: it is left alone.
"""

import os
import signal

import rig

[node] = rig.cluster(1)


def guards():
    rows = rig.run("ps", "-o", "pid=,state=", "--ppid", node.process.pid, check=False).stdout
    return [int(pid) for pid, state in map(str.split, rows.splitlines()) if state != "Z"]


[guard] = rig.until(guards)
killed = [] if rig.CONTROL else [guard]
for pid in killed:
    os.kill(pid, signal.SIGKILL)
is_guarded = bool(rig.until(lambda: set(guards()) - set(killed), 10))
rig.verdict(not is_guarded, f"the node has a guard: {is_guarded}")

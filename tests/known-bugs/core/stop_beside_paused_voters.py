"""A node is stopped while a Lock call waits on it, and the other voters are paused.

It should exit with 0. Control: they run.
"""

import signal

import rig

node, *others = rig.cluster(5)
assert node.lock(node.grant(600), 30)
rig.background(node.lock, node.grant(600), 60)
assert rig.until(lambda: node.must("kv/range", rig.prefix("job/"))["count"] == "2")
if not rig.CONTROL:
    for other in others:
        other.process.send_signal(signal.SIGSTOP)
code = node.stop(signal.SIGTERM).process.returncode
rig.verdict(code, f"it exits with {code}: {node.log().splitlines()[-1]}")

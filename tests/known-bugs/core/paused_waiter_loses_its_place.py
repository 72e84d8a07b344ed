"""A waiter's turn comes while its node is paused for 10 s. Its call should still get the lock.

Control: there is no pause.
"""

import signal
import time

import rig

leader, follower, _ = rig.cluster(3, "--freeze-guard=false")
leader.lead()
held, lease, replies = leader.lock(leader.grant(600), 30), leader.grant(600), []
call = rig.background(lambda: replies.append(follower.lock(lease, 60)))
assert rig.until(lambda: leader.must("kv/range", rig.prefix("job/"))["count"] == "2")
if not rig.CONTROL:
    follower.process.send_signal(signal.SIGSTOP)
leader.must("lock/unlock", {"key": held["key"]})
time.sleep(10)
follower.process.send_signal(signal.SIGCONT)
call.join()
rig.verdict(not replies[0], f"the call ended with the error {follower.error}")

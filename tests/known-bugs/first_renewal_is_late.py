"""A lease of 8 s is first renewed after 7 s, at a leader that has just been paused for 2.2 s.

Control: another lease of 8 s has already been renewed as late.
"""

import signal
import time

from rig import CONTROL, cluster, verdict

leader, *_ = cluster(3)
leader.lead()
# Until the grace for that election has lapsed.
time.sleep(13)
other = leader.grant(8)
time.sleep(4)
lease = leader.grant(8)
time.sleep(3)
if CONTROL:
    assert leader.renews(other)
time.sleep(4)
leader.process.send_signal(signal.SIGSTOP)
time.sleep(2.2)
leader.process.send_signal(signal.SIGCONT)
is_alive = leader.renews(lease)
verdict(not is_alive, f"after the pause the lease is {'alive' if is_alive else 'gone'}")

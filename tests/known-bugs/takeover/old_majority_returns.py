"""A replica takes over, and is slow as the old voters return. They should acknowledge no write.

Control: they have heard of their successor before.
"""

import signal

import rig
import sites

voters = rig.cluster(3)
survivor = sites.replica(4, voters[0]).start().ready()
for voter in voters:
    voter.stop()
sites.takeover([survivor])
assert survivor.commits()
if rig.CONTROL:
    for voter in voters:
        voter.start().process.wait(60)
survivor.process.send_signal(signal.SIGSTOP)
for voter in voters:
    voter.start()
commits = voters[0].commits(10)
rig.verdict(commits, f"the old cluster acknowledged a write: {bool(commits)}")

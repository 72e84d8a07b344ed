"""A node is paused for 15 s while it changes 30 users' passwords. The clients give up, and set other
passwords through the leader. Then the node resumes.

Control: the node is killed instead.
"""

import signal
import time

from rig import CONTROL, background, cluster, verdict

USERS = [f"user{number}" for number in range(30)]
leader, follower, _ = cluster(3)
leader.lead()
leader.enable_auth(**dict.fromkeys(USERS))
root = leader.login("root")


def keep_changing(user):
    while follower.call("auth/user/changepw", {"name": user, "password": "old"}, root, timeout=2):
        pass


clients = [background(keep_changing, user) for user in USERS]
time.sleep(1)
follower.process.send_signal(signal.SIGSTOP)
for client in clients:
    client.join()
time.sleep(1)
for user in USERS:
    leader.must("auth/user/changepw", {"name": user, "password": "new"}, root)
time.sleep(12)
follower.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
time.sleep(4)
undone = [it for it in USERS if leader.call("auth/authenticate", {"name": it, "password": "old"})]
verdict(undone, f"{len(undone)} of {len(USERS)} earlier passwords work again")

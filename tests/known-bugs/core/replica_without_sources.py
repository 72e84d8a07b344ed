"""A replica loses all of its sources at once. Its metrics should stop reporting a leader.

Control: two of the three voters stay, so that it has one.
"""

import rig

voters = rig.cluster(3)
replica = rig.Node(4)
replica.source = voters[0]
replica.start().ready()
for voter in voters[2:] if rig.CONTROL else voters:
    voter.process.kill()


def reports_a_leader():
    link = replica.connect()
    link.request("GET", "/metrics")
    return b"\netcd_server_has_leader 1" in link.getresponse().read()


is_wrong = not replica.commits(20) and reports_a_leader()
rig.verdict(is_wrong, f"it reports a leader, though nothing has committed for 20 s: {is_wrong}")

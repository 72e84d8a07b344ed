"""A takeover's founder is killed once it has converted its folders, and before it serves. The old
voters return and acknowledge a write. Then the founder starts again.

Control: the founder stays down.
"""

from rig import CONTROL, boot, cluster, replicas_of, take_over, until, verdict

voters = cluster(3)
[founder] = replicas_of(voters, 1)
for voter in voters:
    voter.stop()
command = take_over([founder])
assert until(lambda: '"phase":"Done"' in founder.log())
founder.stop()
assert command.poll() is None, "the takeover has ended"
command.kill()
boot(voters)[0].put("key")
if not CONTROL:
    founder.start().ready()
has_stopped = until(lambda: "superseded by" in voters[0].log(), 5)
verdict(has_stopped, f"the old cluster {'has stopped' if has_stopped else 'goes on'}")

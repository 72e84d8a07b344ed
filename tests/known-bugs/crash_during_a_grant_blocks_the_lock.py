"""A node crashes after a Lock call's key has committed on a free name, and before it answers.

The client does not repeat the call, and its session lives on. Control: the name was held until
after the crash.
"""

from rig import CONTROL, background, cluster, late, prefix, until, verdict

leader, follower, _ = cluster(3, proxied=True)
leader.lead()
lease = follower.grant(600)
held = CONTROL and leader.lock(leader.grant(600))
replies = []


def has_joined():
    keys = leader.must("kv/range", prefix("job/")).get("kvs", [])
    return any(key["lease"] == lease for key in keys)


late[follower.host] = 0.2
call = background(lambda: replies.append(follower.lock(lease, seconds=30)))
assert until(has_joined)
follower.stop()
call.join()
assert replies == [None]
if held:
    leader.must("lock/unlock", {"key": held["key"]})
is_free = leader.lock(leader.grant(600), seconds=10)
verdict(not is_free, f"the next client {'got' if is_free else 'waited 10 s in vain for'} the lock")

"""A waits for a lock, B lines up behind it, and each gets the lock in turn.

B's token should be above A's, or a fence refuses B and still lets A in. A takes the revision in
the header of its Lock reply for its token. Control: it takes its key's create revision, as B does.
"""

import json

from rig import CONTROL, b64, cluster, prefix, until, verdict

[node] = cluster(1)


def line_up(place):
    call = node.send("lock/lock", {"name": b64("job"), "lease": node.grant(600)})
    assert until(lambda: node.must("kv/range", prefix("job/")).get("count") == str(place))
    return call


headers, tokens = [], []
for call in [line_up(place) for place in (1, 2, 3)]:
    grant = json.loads(call.getresponse().read())
    key = {"key": grant["key"]}
    headers.append(int(grant["header"]["revision"]))
    tokens.append(int(node.must("kv/range", key)["kvs"][0]["create_revision"]))
    node.must("lock/unlock", key)
a, b = (tokens if CONTROL else headers)[1], tokens[2]
verdict(a >= b, f"A fences with {a}, and its successor with {b}")

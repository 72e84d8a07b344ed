"""Revisions have 16 digits, and a watch's start is rounded as by Lua. It should repeat no change.

Control: the start is given exactly.
"""

import json

import rig

[node] = rig.cluster(1)
node.tool("backup", "file")
node.refound("restore", "file", "--min-revision=1000000000000000")
for _ in range(100):
    node.put("other")
while (seen := node.put("key")) % 100 != 10:
    pass
start = node.put("key")
request = {"create_request": {"key": rig.b64("key"), "start_revision": "START"}}
number = str(start) if rig.CONTROL else f"{start:.14g}"
link = node.connect()
link.request("POST", "/v3/watch", json.dumps(request).replace('"START"', number))
responses = (json.loads(line)["result"] for line in link.getresponse())
first = int(next(it for it in responses if it.get("events"))["events"][0]["kv"]["mod_revision"])
rig.verdict(first <= seen, f"a watch from {start}, written {number}, begins at {first}")

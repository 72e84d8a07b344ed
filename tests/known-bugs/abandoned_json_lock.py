"""B's Lock call over HTTP/1 has a newline as a last chunk of its own. B hangs up while it waits.

Its key should leave the line. With `crlf` an empty line follows a body with a length instead.
Control: the newline is in the object's chunk.
"""

import json
import sys

from rig import CONTROL, b64, cluster, prefix, until, verdict

[node] = cluster(1)
assert node.lock(node.grant(600))
request = json.dumps({"name": b64("job"), "lease": node.grant(600)}).encode()
waiter = node.connect()
if CONTROL:
    waiter.request("POST", "/v3/lock/lock", iter([request + b"\n"]))
elif "crlf" in sys.argv:
    waiter.request("POST", "/v3/lock/lock", request + b"\r\n", {"Content-Length": len(request)})
else:
    waiter.request("POST", "/v3/lock/lock", iter([request, b"\n"]))
assert until(lambda: node.must("kv/range", prefix("job/"))["count"] == "2")
waiter.close()
has_left = until(lambda: node.must("kv/range", prefix("job/"))["count"] == "1", 10)
verdict(
    not has_left, f"the key of a client that hung up {'left' if has_left else 'stayed in'} the line"
)

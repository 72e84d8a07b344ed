"""`batch` fills the quota with plain keys, and then the sessions' reserve with leased ones.

Another user's session should still start. Control: `batch` stops after the plain keys.
"""

from rig import CONTROL, b64, cluster, verdict

[node] = cluster(1, f"--quota-backend-bytes={4 << 20}")
node.enable_auth(app="/app/", batch="/batch/")
app, batch = node.login("app"), node.login("batch")


def put(token, key, size, **more):
    return node.call("kv/put", {"key": b64(key), "value": b64(bytes(size)), **more}, token)


def start_session(token, key):
    lease = node.call("lease/grant", {"TTL": 600}, token)
    return lease and put(token, key, 1000, lease=lease["ID"])


for size in 1 << 16, 100:
    assert not all(put(batch, f"/batch/{size}/{number}", size) for number in range(1000))
if not CONTROL:
    assert not all(start_session(batch, f"/batch/job/{number}") for number in range(5000))
started = start_session(app, "/app/a-new-instance")
verdict(not started, f"another user's session {'started' if started else 'could not start'}")

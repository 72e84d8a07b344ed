"""A busy Go client should open a second watch when its first is older than the tokens' TTL.

Needs Go. Control: the TTL is longer.
"""

from rig import CONTROL, DIR, HERE, cluster, run, verdict

run("go", "-C", HERE.parent / "go", "build", "-o", DIR / "client", HERE / "second_watch.go")
[node] = cluster(1, f"--auth-token=jwt,ttl={300 if CONTROL else 5}s")
node.enable_auth()
error = run(DIR / "client", node.url).stdout
verdict(error, f"the second watch {'failed: ' + error if error else 'works'}")

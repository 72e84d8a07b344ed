"""Two instances of a service have ids that differ only in bytes which are not UTF-8.

`discover` should list both. Control: the ids are text.
"""

from rig import CONTROL, TIDEWATER, cluster, run, verdict

[node] = cluster(1)
for name in [b"a", b"b"] if CONTROL else [b"\xfe", b"\xff"]:
    node.put(b"/services/api/" + name, "up")
lines = run(TIDEWATER, "discover", "api", "--endpoints", node.url, "--timeout=60s").stdout
assert lines
verdict(lines.count("\n") != 2, f"two instances were listed as {lines!r}")

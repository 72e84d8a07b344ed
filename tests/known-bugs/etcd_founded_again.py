"""An etcd is wiped and founded again from the same flags, and `watch` resumes an old position.

It should refuse, and not skip the new cluster's first changes. Control: the token is new.
"""

from rig import CONTROL, DIR, TIDEWATER, etcd, spawn, until, verdict

node = etcd()
saved = ["app/", "--prefix", "--position-file", DIR / "position"]
node.put("app/old")
node.tool("get", *saved)
node.flags = ["--initial-cluster-token=another"] * CONTROL
node.stop().wipe().start().ready()
node.put("app/first")
node.put("app/second")
watch = spawn([TIDEWATER, "watch", *saved, "--endpoints", node.url], "lines")
lines = (DIR / "lines").read_text
assert until(lambda: watch.poll() == 5 or "app/second" in lines()), lines()
is_skipped = watch.poll() is None and "app/first" not in lines()
verdict(is_skipped, f"the new cluster's first change was {'' if is_skipped else 'not '}skipped")

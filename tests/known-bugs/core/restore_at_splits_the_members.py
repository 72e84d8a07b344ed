"""Three members restore one second of an archive, with the same flags, while the archive still grows.
Between the first and the second, a client of the archived cluster takes a lease of 90 s.

In the control that lease is of 30 s.
"""

import re
import time

import rig

old = rig.Node(9).start().ready()
old.put("key")
rig.spawn(
    [rig.TIDEWATER, "backup", "--to", "archive", "--follow", "--endpoints", old.url], "uploader"
)
archived = lambda *flags: (
    rig.run(rig.TIDEWATER, "backup", "verify", "archive", *flags, check=False).stdout
)
assert rig.until(archived)
time.sleep(2)
moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(2)
old.put("later")
assert rig.until(lambda: archived("--at", moment))
flags = ["--at", moment, f"--epoch={int(time.time())}"]
flags += ["--rehearsal"] * ("--rehearsal" in rig.run(rig.TIDEWATER, "restore", "--help").stdout)
nodes, ids = rig.planned(3), []
for node in nodes:
    done = rig.run(rig.TIDEWATER, "restore", "archive", *node.identity(), *flags)
    ids.append(re.search(r"cluster(?: id)?\W+([0-9a-f]{12,16})", done.stdout)[1])
    if node is nodes[0]:
        old.put("session", lease=old.grant(30 if rig.CONTROL else 90))
        assert rig.until(lambda: "1 leases" in archived())
for node in nodes:
    node.start()
commits = bool(nodes[1].commits(15))
rig.verdict(len(set(ids)) > 1, f"cluster ids {ids}; the new cluster commits: {commits}")

"""Another cluster's backup file is put into an archive, as its newest. A restore should refuse it.

Control: the archive is left alone.
"""

import time

import rig

[node], other = rig.cluster(1), rig.Node(2).start().ready()
node.tool("backup", "--to=archive")
other.put("forged")
if not rig.CONTROL:
    last = max(rig.DIR.glob("archive/log/*")).name
    other.tool("backup", f"archive/full/{last}-{int(time.time())}.backup")
done = rig.run(rig.TIDEWATER, "backup", "verify", "archive", "--json", check=False)
is_taken = done.returncode == 0 and rig.json.loads(done.stdout)["keys"] == 1
rig.verdict(is_taken, f"verify exits with {done.returncode}; it has the other's key: {is_taken}")

"""An archive loses its newest segments. A restore should refuse it, or have every saved write.

Control: it loses none.
"""

import rig

[node] = rig.cluster(1)
node.tool("backup", "--to=archive")
node.tool("backup", "--to=archive")
earlier = set(rig.DIR.glob("archive/log/*"))
node.put("saved")
node.tool("backup", "--to=archive")
if not rig.CONTROL:
    for segment in set(rig.DIR.glob("archive/log/*")) - earlier:
        segment.unlink()
node.stop().wipe()
done = rig.run(rig.TIDEWATER, "restore", "archive", "--rehearsal", *node.identity(), check=False)
is_lost = done.returncode == 0 and not node.start().ready().has("saved")
rig.verdict(is_lost, f"restore exits with {done.returncode}; a saved write is lost: {is_lost}")

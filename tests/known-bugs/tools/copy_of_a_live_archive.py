"""An archive is copied as `tar` may do it: `end` last, after the uploader has stored more.

The copy should restore what it holds. Control: nothing is stored meanwhile.
"""

import shutil

import rig

[node] = rig.cluster(1)
node.tool("backup", "--to=archive")
shutil.copytree(rig.DIR / "archive", rig.DIR / "copy")
if not rig.CONTROL:
    node.put("key")
    node.tool("backup", "--to=archive")
shutil.copy(rig.DIR / "archive/end", rig.DIR / "copy")
done = rig.run(rig.TIDEWATER, "backup", "verify", "copy", check=False)
assert done.returncode == 0 or "newest objects are missing" in done.stderr, done.stderr
rig.verdict(done.returncode != 0, f"verify exits with {done.returncode}")

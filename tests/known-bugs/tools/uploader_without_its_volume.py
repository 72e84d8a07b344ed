"""An uploader runs while its archive's volume is unmounted. It should fail, or save to the archive.

The mount point has a stray file.
Control: the volume stays mounted.
"""

import rig

[node] = rig.cluster(1)
rig.run("mkdir", "-p", "volume/archive/log", "mount")
(rig.DIR / "mount/stray").touch()
rig.run("mount", "--bind", "volume", "mount")
node.tool("backup", "--to=mount/archive")
before = set(rig.DIR.glob("volume/archive/log/*"))
if not rig.CONTROL:
    rig.run("umount", "mount")
node.put("key")
code = node.tool("backup", "--to=mount/archive", check=False).returncode
has_grown = set(rig.DIR.glob("volume/archive/log/*")) > before
rig.verdict(code == 0 and not has_grown, f"exit code {code}; the archive has grown: {has_grown}")

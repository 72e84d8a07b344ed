"""A node's file system numbers its inodes anew at each mount, as libfuse does by default.

It should serve after a clean stop, a `chmod -R` and a reboot. Control: no `chmod`.
With `hardlink`, a `cp -al` of its folder takes the place of the `chmod`.
Needs root, and Debian's unionfs-fuse.
"""

import signal
import sys

import rig

backing, top = rig.DIR / "backing", rig.DIR / "mount"
backing.mkdir()
top.mkdir()


def mount():
    rig.spawn(["unionfs", "-f", f"{backing}=RW", str(top)], "unionfs.log")
    assert rig.until(top.is_mount)


mount()
[node] = rig.planned(1)
node.data = top / node.name
rig.found([node])
node.put("key")
node.stop(signal.SIGTERM).reboot()
if not rig.CONTROL:
    if "hardlink" in sys.argv:
        rig.run("cp", "-al", node.data, top / "links")
    else:
        rig.run("chmod", "-R", "g+r", node.data)
assert rig.until(lambda: rig.run("umount", top, check=False).returncode == 0)
mount()
commits = node.start().commits(20)
node.stop()
rig.run("umount", "--lazy", top)
rig.verdict(not commits, "it commits" if commits else "it commits nothing in 20 s")

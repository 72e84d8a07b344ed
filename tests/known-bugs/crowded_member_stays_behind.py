"""Another program fills one voter's disk, and the others take 200 MiB of updates.

The voter should keep up. Control: that program then frees the disk. It needs root, for a tmpfs.
"""

import atexit
import contextlib

from rig import CONTROL, b64, boot, planned, run, until, verdict

first, second, crowded = nodes = planned(3)
crowded.data.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", crowded.data)
atexit.register(run, "umount", "--lazy", crowded.data)
boot(nodes)
first.lead()
other, block = crowded.data / "other", bytes(1 << 20)
with contextlib.suppress(OSError), other.open("wb", buffering=0) as file:
    while file.write(block):
        pass
for number in range(200):
    request = {"key": b64(f"key/{number % 50}"), "value": b64(block)}
    assert until(lambda request=request: first.call("kv/put", request) is not None)
first.put("last")
if CONTROL:
    other.unlink()
request = {"key": b64("last"), "serializable": True}
has_all = until(lambda: (crowded.call("kv/range", request) or {}).get("kvs"), 30)
verdict(not has_all, f"the voter {'has caught up' if has_all else 'is behind'}")

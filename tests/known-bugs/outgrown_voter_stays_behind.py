"""The store outgrows one voter's disk, and then shrinks to under half of that disk.

The voter should catch up. Control: the store never outgrows it. It needs root, for a tmpfs.
"""

import atexit

from rig import CONTROL, b64, boot, planned, run, until, verdict

first, second, small = nodes = planned(3)
small.data.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", small.data)
atexit.register(run, "umount", "--lazy", small.data)
boot(nodes)
first.lead()
value = b64(bytes(1 << 20))
for number in range(100 if CONTROL else 600):
    request = {"key": b64(f"key/{number:03}"), "value": value}
    assert until(lambda request=request: first.call("kv/put", request) is not None)
first.must("kv/deleterange", {"key": b64("key/150"), "range_end": b64("key0")})
last = first.must("kv/put", {"key": b64("last")})
first.must("kv/compaction", {"revision": last["header"]["revision"]})
is_back = small.serves(40)
verdict(not is_back, f"the store fits again, and the voter {'serves' if is_back else 'is behind'}")

"""The store fills one voter's disk, and shrinks to under half of it while that voter is down.

Every value that is left is then replaced. The voter should catch up. Control: it runs during the
deletion. It needs root, for a tmpfs.
"""

import atexit
import time

from rig import CONTROL, b64, boot, planned, run, until, verdict

first, second, small = nodes = planned(3)
small.data.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", small.data)
atexit.register(run, "umount", "--lazy", small.data)
boot(nodes)
first.lead()
value = b64(bytes(1 << 20))


def takes_put(key, seconds=5):
    request = {"key": b64(key), "value": value}
    return until(lambda: first.call("kv/put", request) is not None, seconds)


number = 0
while takes_put(f"key/{number:03}"):
    number += 1
    assert number < 600, "puts are never refused"
    time.sleep(0.05)
if not CONTROL:
    small.stop()
first.must("kv/deleterange", {"key": b64("key/150"), "range_end": b64("key0")})
# The others trim their logs meanwhile.
for turn in range(600):
    assert takes_put(f"key/{turn % 150:03}", 30)
    time.sleep(0.05)
header = first.must("kv/range", {"key": b64("none")})["header"]
first.call("kv/compaction", {"revision": header["revision"]})
if not CONTROL:
    small.start()
is_back = small.serves(40)
verdict(not is_back, f"the store fits again, and the voter {'serves' if is_back else 'is behind'}")

"""A write is on n1 and n2. n2 is rolled back in place, and starts beside n3 while n1 is down.

They may wait, but must not answer without the write. Control: n2 restarts as it was.
"""

from rig import CONTROL, cluster, verdict

n1, n2, n3 = cluster(3)
image = n2.image()
n3.stop()
assert n1.commits()
n1.put("key")
n1.stop()
n2.stop()
if not CONTROL:
    n2.roll_back(image)
n2.start()
if not n3.start().serves(20):
    n1.start()
is_lost = not n3.ready().has("key")
verdict(is_lost, f"the acknowledged write is {'lost' if is_lost else 'there'}")

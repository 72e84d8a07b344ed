"""A follower's large packets to its peers are lost, and it leaves service.

It should take no writes while that lasts. Control: no packets are lost.
"""

import time

from rig import CONTROL, b64, background, cluster, narrow, verdict

n1, n2, _ = cluster(3, proxied=True)
n1.lead()
if not CONTROL:
    narrow.append(n2.host)
timed_out = []


def put(second):
    reply = n2.send("kv/put", {"key": b64("key"), "value": b64(bytes(3000))}).getresponse().read()
    if b"timed out" in reply and second >= 10:
        timed_out.append(second)


for second in range(45):
    background(put, second)
    time.sleep(1)
time.sleep(8)
verdict(len(timed_out) > 3, f"after the first 10 s, n2 let {len(timed_out)} of 35 puts time out")

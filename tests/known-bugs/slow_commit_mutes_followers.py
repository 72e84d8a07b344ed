"""With a heartbeat of 1 s and an election timeout of 5 s, one commit takes 2.8 s on every disk.

Each node should take writes again soon after. Needs `cc`. Control: the commit takes 1.5 s.
"""

import time

from rig import CONTROL, DIR, ENV, HERE, b64, background, cluster, run, verdict

hang = DIR / "hang"
run("cc", "-shared", "-fPIC", "-o", "hang.so", HERE / "hang.c")
ENV.update(LD_PRELOAD=str(DIR / "hang.so"), HANG_UNDER=str(DIR.resolve()), HANG_WHILE=str(hang))
nodes = cluster(3, "--heartbeat-interval=1000", "--election-timeout=5000")
acknowledged_at = {}


def write(node):
    while True:
        if node.call("kv/put", {"key": b64("key")}):
            acknowledged_at[node] = time.monotonic()
        time.sleep(0.02)


for node in nodes:
    background(write, node)
for _ in range(4):
    time.sleep(6)
    hang.touch()
    time.sleep(1.5 if CONTROL else 2.8)
    hang.unlink()
    time.sleep(12)
    if any(acknowledged_at[node] < time.monotonic() - 5 for node in nodes):
        verdict(True, "a healthy node took no writes 12 s after a slow commit")
verdict(False, "every node took writes again")

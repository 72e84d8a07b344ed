"""A new node gets a flood of 500 MB in puts of 1 KiB. That is tried up to 20 times.

Its own limit on the rate should not hold the flood below half of what it has just written.
Control: the same writers pause between their writes, and are tried once.
"""

import time
from collections import deque

import rig
from loadrig import Crowd, confine, metrics

BATCH, SIZE, SAMPLES, SECONDS = 100, 1024, 10, 0.3
WEIGHT = BATCH * (SIZE + 256)  # Of one revision, in the limit's units.


def watch_for_pacing(node, flood):
    window, peak = deque(maxlen=SAMPLES + 1), 0
    while not flood.done():
        time.sleep(SECONDS / SAMPLES)
        limit = metrics(node)["tidewater_write_rate_limit_bytes"]
        revision = int(node.must("maintenance/status", {})["header"]["revision"])
        window.append((time.monotonic(), revision * WEIGHT, limit))
        if len(window) <= SAMPLES:
            continue
        times, written, limits = zip(*window)
        span = times[-1] - times[0]
        rate = (written[-1] - written[0]) / span
        peak = max(peak, rate)
        # A rate far below the limit would have another cause, such as a busy machine.
        if 0 < min(limits) < 2 * rate and max(*limits, rate) < peak / 2:
            held = f"{rate / 1e6:.0f} MB/s for {span:.1f} s"
            rig.verdict(True, f"writes were held to {held}, from {peak / 1e6:.0f}")
    assert flood.counts().get("ok") == 5000, flood.counts()


for _ in range(1 if rig.CONTROL else 20):
    [node] = rig.found([confine(it) for it in rig.planned(1)])
    writes = {"batch": BATCH, "size": SIZE, "keys": 5000 * BATCH}
    pause = "500ms" if rig.CONTROL else "0s"
    flood = Crowd("fill", [node], clients=4, each=16, seconds=200, pause=pause, **writes)
    watch_for_pacing(node, flood)
    node.stop().wipe()
rig.verdict(False, "writes were never held below half of their peak")

"""Slow readers of a list of many small values and a few large ones keep each version of the large ones.

The control's list has only the large values.
"""

import time

import rig
import slow

SMALL, LARGE, READERS, MOST_MIB = 100_000, 100, 24, 1500

(node,) = rig.cluster(1, slow.SMALL_HISTORY)
for start in range(0, 0 if rig.CONTROL else SMALL, 100):
    names = (f"/app/services/{n}" for n in range(start, start + 100))
    node.must(
        "kv/txn",
        {
            "success": [
                {"request_put": {"key": rig.b64(it), "value": rig.b64("x" * 100)}} for it in names
            ]
        },
    )
put, readers = slow.writer(node, slow.MIB), slow.Readers(node, 64 << 10)
refused = 0
for turn in range(READERS + 1):
    for number in range(LARGE):
        put(f"/app/templates/{number}")
    time.sleep(1.2)
    print(
        turn,
        "readers:",
        slow.resident(node),
        "MiB, of which counted:",
        slow.counted(node),
        flush=True,
    )
    if turn == READERS or slow.resident(node) > MOST_MIB + 700:
        break
    refused += not readers.add("kv/range", rig.prefix("/app/"))
time.sleep(10)
held = slow.resident(node)
rig.verdict(
    held > MOST_MIB,
    f"a store of {LARGE + 2} MiB takes {held} MiB with {len(readers.open)} slow readers, and counts"
    f" {slow.counted(node)} MiB for them; {refused} were refused and {readers.ended} ended",
)

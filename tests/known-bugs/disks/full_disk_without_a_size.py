"""The store fills a file system that reports no size. History has a small budget, as the manual advises.

Puts should then be refused, and a deletion should go through. Control: the file system reports its size.
"""

import atexit
import os
from pathlib import Path

from disks import fill, free, mount
from rig import CONTROL, DIR, boot, planned, prefix, run, spawn, until, verdict

[node] = planned(1, "--history-budget-bytes=33554432")
below = node.data if CONTROL else DIR / "below"
mount(below, 300)
if not CONTROL:
    node.data.mkdir()
    spawn(
        [
            "/usr/bin/python3",
            Path(__file__).resolve().with_name("sizeless_fs.py"),
            below,
            node.data,
        ],
        "fuse.log",
    )
    atexit.register(run, "umount", "--lazy", node.data, check=False)
    assert until(lambda: os.path.ismount(node.data), 10), (DIR / "fuse.log").read_text()
boot([node])
print(fill(node, "k/", 8, 30_000, 12), "transactions, and then:", node.error)
refusal = node.error
assert free(below) < 64, "the disk never filled"
print(
    f"{free(below)} MiB are free; the log says that the disk is full:",
    "the disk is full" in node.log(),
)
deletes = until(lambda: node.call("kv/deleterange", prefix("k/")), 40)
print("the node is ready:", node.get("/readyz") == 200)
verdict(
    not deletes or "space exceeded" not in refusal,
    f"puts got '{refusal}', and a deletion "
    + ("went through" if deletes else f"failed for 40 s: {node.error}"),
)

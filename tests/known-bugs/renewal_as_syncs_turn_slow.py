"""Every sync suddenly takes 1.8 s, just as a lease of 8 s is renewed.

A stock client has two thirds of the TTL left, and then gives its session up. Control: 0.5 s.
"""

import struct
import subprocess
import time
from pathlib import Path

from rig import CONTROL, DIR, ENV, background, boot, planned, verdict

shim = Path(__file__).resolve().parents[1] / "go/internal/disk/shim/shim.c"
library, control = DIR / "faulty-disk.so", DIR / "disk-control"
subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, shim, "-ldl"], check=True)
control.write_bytes(bytes(32))
ENV.update(
    LD_PRELOAD=str(library),
    FAULTY_DISK_CONTROL=str(control),
    FAULTY_DISK_JOURNAL=str(DIR / "disk-journal"),
)
node, *_ = boot(planned(3))
lease = node.grant(8)
time.sleep(2)
with control.open("r+b") as file:
    file.write(struct.pack("qq", 0, 500_000 if CONTROL else 1_800_000))
for _ in range(3):
    background(node.put, "key")
    time.sleep(0.1)
began = time.monotonic()
node.send("lease/keepalive", {"ID": lease}, timeout=30).getresponse().read()
took = time.monotonic() - began
verdict(took > 8 * 2 / 3, f"the renewal was answered after {took:.1f} s")

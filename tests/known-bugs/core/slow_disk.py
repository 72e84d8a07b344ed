"""Slows the disks of the programs that start after `mount`. It needs `cc`."""

import struct
from pathlib import Path

import rig

CONTROL_PAGE = rig.DIR / "disk-control"


def mount():
    shim = Path(__file__).resolve().parents[2] / "go/internal/disk/shim/shim.c"
    library = rig.DIR / "faulty-disk.so"
    rig.run("cc", "-O2", "-shared", "-fPIC", "-o", library, shim, "-ldl")
    CONTROL_PAGE.write_bytes(bytes(32))
    rig.ENV.update(
        LD_PRELOAD=str(library),
        FAULTY_DISK_CONTROL=str(CONTROL_PAGE),
        FAULTY_DISK_JOURNAL=str(rig.DIR / "disk-journal"),
    )


def delay(syncs=0, reads=0):
    """Each takes that many microseconds more."""
    with CONTROL_PAGE.open("r+b") as file:
        file.write(struct.pack("qqqq", 0, syncs, 0, reads))

# A file system that reports no size counted as full

> Area: storage. Status: current. Result: With no blocks at all, `RealDisk` reports 1 PiB of size and of free space.

**Found by** starting a node on a tmpfs mounted with `size=0` (public-11). Its first put was refused for space. etcd never asks.

**Cause.** `statvfs` gives zero for every block count there, as it does on ramfs and many FUSE drivers.

**Fix.** With no blocks at all, `RealDisk` reports 1 PiB of size and of free space. Zero free blocks out of some is still full.
A write that fails with `ENOSPC` is handled as before, but nothing warns of it, and only its budget bounds the history.

An `Option` would have given some twenty callers the same branch, and `u64::MAX` overflows in a sum.

"""Shows the folder in the first argument at the second, as a FUSE file system that reports no size."""

import os
import sys

from fusepy import FUSE, Operations


class Sizeless(Operations):
    def __call__(self, name, path, *args):
        return super().__call__(name, sys.argv[1] + (path or ""), *args)

    def getattr(self, path, file=None):
        stats = os.fstat(file) if file else os.lstat(path)
        names = ["atime", "ctime", "mtime", "gid", "uid", "mode", "nlink", "size", "ino"]
        return {f"st_{name}": getattr(stats, f"st_{name}") for name in names}

    def create(self, path, mode):
        return os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, mode)

    def read(self, path, size, offset, file):
        return os.pread(file, size, offset)

    def write(self, path, data, offset, file):
        return os.pwrite(file, data, offset)

    def truncate(self, path, length, file=None):
        os.truncate(file or path, length)

    def rename(self, old, new):
        os.rename(old, sys.argv[1] + new)

    def readdir(self, path, file):
        return [".", "..", *os.listdir(path)]

    def release(self, path, file):
        os.close(file)

    open, mkdir, rmdir, unlink, chmod = os.open, os.mkdir, os.rmdir, os.unlink, os.chmod


FUSE(Sizeless(), sys.argv[2], foreground=True, nothreads=True, big_writes=True, use_ino=True)

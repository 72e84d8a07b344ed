// Preloaded into an uploader, lists what it syncs, and can deny it hard links.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

// With NO_HARD_LINKS set, it fails as on exFAT.
int linkat(int from_dir, const char *from, int to_dir, const char *to, int flags) {
    if (!getenv("NO_HARD_LINKS")) return syscall(SYS_linkat, from_dir, from, to_dir, to, flags);
    errno = EPERM;
    return -1;
}

int fsync(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(STDOUT_FILENO, "synced %s\n", path);
    return syscall(SYS_fsync, file);
}

// Preloaded into a process, gives it a slow resolver, a dead first address, a wrong clock, a
// disk quota and slow checkpoints.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// `127-A-B-C.test` leads to 127.A.B.C after LOOKUP_MS, and first to DEAD_ADDRESS if that is set.
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    const char *delay = getenv("LOOKUP_MS"), *dead = getenv("DEAD_ADDRESS");
    unsigned a, b, c;
    char live[48];
    if (!name || sscanf(name, "127-%u-%u-%u.test", &a, &b, &c) != 3)
        return real(name, service, hints, found);
    snprintf(live, sizeof live, "127.%u.%u.%u", a, b, c);
    if (delay) usleep(1000 * atoi(delay));
    int error = real(dead ? dead : live, service, hints, found);
    return error || !dead ? error : real(live, service, hints, &(*found)->ai_next);
}

// The wall clock is off by the days that CLOCK_FILE holds at that moment.
int clock_gettime(clockid_t clock, struct timespec *now) {
    int error = syscall(SYS_clock_gettime, clock, now);
    const char *path = clock == CLOCK_REALTIME ? getenv("CLOCK_FILE") : NULL;
    int file = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    if (file >= 0) {
        char days[16] = {0};
        if (read(file, days, sizeof days - 1) > 0) now->tv_sec += 86400 * atol(days);
        close(file);
    }
    return error;
}

static int is_of_a_checkpoint(int file) {
    char link[40], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/checkpoints/");
}

// No file may grow while QUOTA_FILE exists. Checkpoints wait while HOLD_FILE does.
ssize_t pwrite64(int file, const void *bytes, size_t len, off64_t at) {
    const char *path = getenv("QUOTA_FILE");
    const char *hold = getenv("HOLD_FILE");
    if (hold && is_of_a_checkpoint(file))
        while (!access(hold, F_OK)) usleep(10000);
    struct stat stats;
    if (path && !access(path, F_OK) && !fstat(file, &stats) && at + (off64_t)len > stats.st_size) {
        errno = EDQUOT;
        return -1;
    }
    return syscall(SYS_pwrite64, file, bytes, len, at);
}

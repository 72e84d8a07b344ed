/* A library to preload into a server, which makes a long SIGSTOP look like a suspend of the
 * machine: CLOCK_MONOTONIC does not count it. A running node reads that clock many times a second,
 * so any long gap between two readings is such a stop. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t SECOND = 1000000000;

int clock_gettime(clockid_t clock, struct timespec *time) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static int64_t last, hidden;
    if (clock != CLOCK_MONOTONIC) return syscall(SYS_clock_gettime, clock, time);
    pthread_mutex_lock(&lock);
    int result = syscall(SYS_clock_gettime, clock, time);
    int64_t now = time->tv_sec * SECOND + time->tv_nsec;
    if (last != 0 && now - last > 3 * SECOND) hidden += now - last;
    last = now;
    *time = (struct timespec){(now - hidden) / SECOND, (now - hidden) % SECOND};
    pthread_mutex_unlock(&lock);
    return result;
}

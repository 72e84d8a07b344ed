/* A library to preload into a server, which makes its disk and wall clock misbehave.
 *
 * It treats every regular file but the standard streams as data. Before each write it notes in
 * a journal what the write replaces, and after each fsync it notes which writes are now durable.
 * From that the test can work out what a power cut would have left. disk.go reads the journal
 * and writes the control page; the two must agree on the structs below. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum mode { HEALTHY, STALLED, SYNC_FAILS, FULL, DATA_STALLED };
enum entry_kind { WRITTEN, SYNCED };
enum { STALL_POLL_MICROS = 2000, MAX_SPOILED_FILES = 64 };

struct control {
    int64_t mode, sync_delay_micros, clock_offset_seconds, read_delay_micros;
};

/* WRITTEN is followed by `saved` bytes of old content. In SYNCED, `offset` is how long the
 * journal was when the fsync began: later writes are not covered by it. */
struct entry {
    int64_t kind, inode, offset, length, old_size, saved;
};

static const volatile struct control *control;
static int journal;
static pthread_mutex_t journal_lock = PTHREAD_MUTEX_INITIALIZER;
/* Linux drops the dirty pages of a failed fsync, and then lets the next fsync succeed. */
static ino_t spoiled[MAX_SPOILED_FILES];
static int spoiled_count;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

static void require(int ok, const char *what) {
    if (!ok) {
        perror(what);
        abort();
    }
}

/* A kill can cut a note short, before its write began. Later notes must not continue that one. */
static void drop_unfinished_note(void) {
    int64_t size = lseek(journal, 0, SEEK_END), whole = 0;
    struct entry entry;
    while (syscall(SYS_pread64, journal, &entry, sizeof entry, whole) == sizeof entry &&
           whole + (int64_t)sizeof entry + entry.saved <= size)
        whole += sizeof entry + entry.saved;
    require(whole == size || ftruncate(journal, whole) == 0, "faulty disk: trim the journal");
}

__attribute__((constructor)) static void start(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    int page = open(getenv("FAULTY_DISK_CONTROL"), O_RDONLY | O_CLOEXEC);
    journal = open(getenv("FAULTY_DISK_JOURNAL"), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
    require(page >= 0 && journal >= 0, "faulty disk: open");
    drop_unfinished_note();
    control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, page, 0);
    require(control != MAP_FAILED, "faulty disk: mmap");
    close(page);
}

static int is_data(int fd, struct stat *file) {
    return control && fd > STDERR_FILENO && fstat(fd, file) == 0 && S_ISREG(file->st_mode);
}

static void append(struct entry entry, void *saved) {
    struct iovec parts[] = {{&entry, sizeof entry}, {saved, entry.saved}};
    require(syscall(SYS_writev, journal, parts, 2) >= 0, "faulty disk: journal");
}

static void note_write(int fd, const struct stat *file, int64_t offset, int64_t length) {
    struct entry entry = {WRITTEN, file->st_ino, offset, length, file->st_size, 0};
    void *saved = NULL;
    if (offset < file->st_size) {
        char path[32]; /* The server's own descriptor may be write-only. */
        snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
        int reader = open(path, O_RDONLY | O_CLOEXEC);
        saved = malloc(length);
        entry.saved = pread(reader, saved, length, offset);
        require(entry.saved >= 0, "faulty disk: read old content");
        close(reader);
    }
    append(entry, saved);
    free(saved);
}

/* An offset of -1 means the file's position, as in pwritev2. */
static ssize_t faulty_write(int fd, const struct iovec *parts, int count, off_t offset) {
    struct stat file;
    if (is_data(fd, &file)) {
        int flags = fcntl(fd, F_GETFL);
        int64_t at = flags & O_APPEND ? file.st_size : offset < 0 ? lseek(fd, 0, SEEK_CUR) : offset;
        int64_t length = 0;
        for (int i = 0; i < count; i++) length += parts[i].iov_len;
        if (control->mode == FULL && at + length > file.st_size) {
            errno = ENOSPC;
            return -1;
        }
        if (!(flags & O_DSYNC)) {
            /* Under one lock, so that no fsync begins between the note and the write. */
            pthread_mutex_lock(&journal_lock);
            note_write(fd, &file, at, length);
            ssize_t written = pwritev2(fd, parts, count, offset, 0);
            pthread_mutex_unlock(&journal_lock);
            return written;
        }
    }
    return pwritev2(fd, parts, count, offset, 0);
}

static int is_in_log(int fd) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/log/");
}

static int faulty_sync(int fd, long call) {
    struct stat file;
    if (!is_data(fd, &file)) return syscall(call, fd);
    pthread_mutex_lock(&journal_lock);
    struct entry entry = {SYNCED, file.st_ino, lseek(journal, 0, SEEK_END), 0, 0, 0};
    pthread_mutex_unlock(&journal_lock);

    if (control->sync_delay_micros) usleep(control->sync_delay_micros);
    while (control->mode == STALLED || (control->mode == DATA_STALLED && !is_in_log(fd)))
        usleep(STALL_POLL_MICROS);
    int fails = control->mode == SYNC_FAILS;
    if (!fails && syscall(call, fd) != 0) return -1;

    pthread_mutex_lock(&journal_lock);
    int was_spoiled = 0;
    for (int i = 0; i < spoiled_count; i++) was_spoiled |= spoiled[i] == file.st_ino;
    if (fails && !was_spoiled && spoiled_count < MAX_SPOILED_FILES)
        spoiled[spoiled_count++] = file.st_ino;
    if (!fails && !was_spoiled) append(entry, NULL);
    pthread_mutex_unlock(&journal_lock);
    if (fails && !was_spoiled) {
        errno = EIO;
        return -1;
    }
    return 0;
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return faulty_write(fd, &(struct iovec){(void *)bytes, length}, 1, -1);
}
ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    return faulty_write(fd, &(struct iovec){(void *)bytes, length}, 1, offset);
}
ssize_t pwrite64(int fd, const void *bytes, size_t length, off_t offset) {
    return pwrite(fd, bytes, length, offset);
}
ssize_t writev(int fd, const struct iovec *parts, int count) {
    return faulty_write(fd, parts, count, -1);
}
ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset) {
    return faulty_write(fd, parts, count, offset);
}
ssize_t pread64(int fd, void *bytes, size_t length, off_t offset) {
    if (control && control->read_delay_micros) usleep(control->read_delay_micros);
    return syscall(SYS_pread64, fd, bytes, length, offset);
}
int fsync(int fd) { return faulty_sync(fd, SYS_fsync); }
int fdatasync(int fd) { return faulty_sync(fd, SYS_fdatasync); }

int statvfs(const char *path, struct statvfs *space) {
    int (*real)(const char *, struct statvfs *) = dlsym(RTLD_NEXT, "statvfs");
    int result = real(path, space);
    if (result == 0 && control->mode == FULL) space->f_bfree = space->f_bavail = 0;
    return result;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!control) return syscall(SYS_clock_gettime, clock, now);
    int result = real_clock_gettime(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += control->clock_offset_seconds;
    return result;
}

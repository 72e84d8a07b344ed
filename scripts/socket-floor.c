// The least time that this machine needs for a burst: it moves the messages of 40,000 stock starts
// over loopback, and does nothing else. There is no store, log, framing, event or renewal.
//
//   cc -O2 -o socket-floor scripts/socket-floor.c && ./socket-floor LIST_BYTES
//
// As in the drill, the servers have cores 0 to 14, and the clients 15 to 31. All are due at once.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { INSTANCES = 40000, SERVERS = 15, CLIENTS = 17, MAX_FILES = 8192, BATCH = 256 };
// The greeting, a grant, 3 puts, all lists at once, 20 watches and a campaign.
enum { EXCHANGES = 27, LISTS = 5, SMALL_BYTES = 100, MAX_LIST_BYTES = 1 << 20 };

static char buffer[MAX_LIST_BYTES];
static struct sockaddr_in addresses[SERVERS];
static int list_bytes;
// For each socket: the exchanges that it has finished, and the bytes of the present one.
static int finished[MAX_FILES], moved[MAX_FILES];

static int check(long result, const char *call) {
    if (result < 0) err(1, "%s", call);
    return result;
}

static void watch(int poll, int operation, int socket, uint32_t events) {
    struct epoll_event event = {.events = events, .data.fd = socket};
    check(epoll_ctl(poll, operation, socket, &event), "epoll_ctl");
}

static int new_socket(void) {
    int opened = check(socket(AF_INET, SOCK_STREAM, 0), "socket"), on = 1;
    check(setsockopt(opened, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
    return opened;
}

// Counts bytes of the socket's present reply, and says whether that is now whole.
static int advance(int socket, int bytes) {
    moved[socket] += bytes;
    if (moved[socket] < (finished[socket] == LISTS ? list_bytes : SMALL_BYTES)) return 0;
    moved[socket] = 0;
    finished[socket]++;
    return 1;
}

static void reply(int poll, int socket, uint32_t events) {
    if ((events & EPOLLIN) && read(socket, buffer, SMALL_BYTES) <= 0) {
        close(socket);
        return;
    }
    int left = (finished[socket] == LISTS ? list_bytes : SMALL_BYTES) - moved[socket];
    int sent = send(socket, buffer, left, MSG_DONTWAIT);
    uint32_t next =
        advance(socket, sent < 0 && errno == EAGAIN ? 0 : check(sent, "send")) ? EPOLLIN : EPOLLOUT;
    if (!(events & next)) watch(poll, EPOLL_CTL_MOD, socket, next);
}

static void serve(int listener) {
    int poll = check(epoll_create1(0), "epoll_create1");
    struct epoll_event events[BATCH];
    watch(poll, EPOLL_CTL_ADD, listener, EPOLLIN);
    for (;;) {
        int count = check(epoll_wait(poll, events, BATCH, -1), "epoll_wait");
        for (int i = 0; i < count; i++) {
            if (events[i].data.fd == listener) {
                int socket = check(accept(listener, NULL, NULL), "accept");
                finished[socket] = moved[socket] = 0;
                watch(poll, EPOLL_CTL_ADD, socket, EPOLLIN);
            } else {
                reply(poll, events[i].data.fd, events[i].events);
            }
        }
    }
}

// Starts an instance whenever one is ready, so that BATCH are under way. Writes a byte to `done`.
static void play(int client, int done) {
    int poll = check(epoll_create1(0), "epoll_create1"), next = client, starting = 0;
    struct epoll_event events[BATCH];
    while (next < INSTANCES || starting > 0) {
        for (; next < INSTANCES && starting < BATCH; next += CLIENTS, starting++) {
            int socket = new_socket();
            check(connect(socket, (void *)&addresses[next % SERVERS], sizeof *addresses),
                  "connect");
            check(write(socket, buffer, SMALL_BYTES), "write");
            watch(poll, EPOLL_CTL_ADD, socket, EPOLLIN);
        }
        int count = check(epoll_wait(poll, events, BATCH, -1), "epoll_wait");
        for (int i = 0; i < count; i++) {
            int socket = events[i].data.fd,
                bytes = check(read(socket, buffer, sizeof buffer), "read");
            if (bytes == 0) errx(1, "a server closed its connection");
            if (!advance(socket, bytes)) continue;
            if (finished[socket] == EXCHANGES) {
                starting--;
            } else {
                check(write(socket, buffer, SMALL_BYTES), "write");
            }
        }
    }
    check(write(done, "", 1), "write");
    close(done);
    pause();
}

// True in a new process, which has the core to itself and ends with its parent.
static int fork_on(int core) {
    if (check(fork(), "fork") > 0) return 0;
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(core, &cores);
    check(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl");
    check(sched_setaffinity(0, sizeof cores, &cores), "sched_setaffinity");
    return 1;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **words) {
    list_bytes = count == 2 ? atoi(words[1]) : 0;
    if (list_bytes < 1 || list_bytes > MAX_LIST_BYTES) errx(2, "give the bytes of a start's lists");
    for (int server = 0; server < SERVERS; server++) {
        int listener = new_socket();
        socklen_t length = sizeof *addresses;
        addresses[server] = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {0}};
        check(bind(listener, (void *)&addresses[server], length), "bind");
        check(getsockname(listener, (void *)&addresses[server], &length), "getsockname");
        check(listen(listener, SOMAXCONN), "listen");
        if (fork_on(server)) serve(listener);
        close(listener);
    }
    int done[2];
    check(pipe(done), "pipe");
    double began = now();
    for (int client = 0; client < CLIENTS; client++) {
        if (fork_on(SERVERS + client)) play(client, done[1]);
    }
    close(done[1]);
    for (int client = 0; client < CLIENTS; client++) {
        if (read(done[0], buffer, 1) != 1) errx(1, "a client failed");
    }
    printf("%.2f s\n", now() - began);
}

// A network between tun devices, with a delay, and with a link of limited speed at each machine.
//
// Usage: wire DELAY_MS QUEUE_MS PEER_COST PEER_PORT SEED FD...
//
// The machine of the Nth descriptor has the address x.x.x.N. A machine's two directions share one
// queue that drops at its tail, as behind a tunnel that is short of CPU. A packet costs one unit,
// and one more for each 4,000 bytes. Packets between nodes do not get fewer with the fleet, so
// their first unit is PEER_COST, or nothing if they carry no data. The first machine only watches:
// what it sends and gets is never held or counted.
//
// Each line of input is "MACHINE UNITS_A_SECOND LOSS", with 0 units for no limit, or "?". That is
// answered with a line: the seconds by which packets left late, in all, and the number of those
// that left; then each machine's packets, bytes, drops, and packets received that ended a write.
// The program ends with its input.
#define _GNU_SOURCE
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_MACHINES = 64, MAX_PACKETS = 1 << 20, READS_PER_TURN = 64, FIRST_FD_ARGUMENT = 6 };
static const double UNIT_BYTES = 4000, BURST_UNITS = 35;
// Sleeping for less than this would cost a wake-up for each packet.
static const double SHORTEST_SLEEP_S = 200e-6;

struct packet {
    double due;
    long serial;
    bool has_passed_both_links;
    int to, length;
    unsigned char data[];
};

static struct machine {
    double units_per_s, loss, free_at;
    long packets, bytes, drops, pushes;
} machines[MAX_MACHINES];

static struct pollfd fds[MAX_MACHINES + 1];
static int machine_count, peer_port;
static double delay_s, queue_s, peer_cost, late_s;
static long delivered;

// A binary heap of the packets under way, soonest first.
static struct packet *heap[MAX_PACKETS];
static int heap_size;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static bool is_before(const struct packet *a, const struct packet *b) {
    return a->due != b->due ? a->due < b->due : a->serial < b->serial;
}

static void push(struct packet *packet) {
    if (heap_size == MAX_PACKETS) abort();
    int at = heap_size++;
    for (; at > 0 && is_before(packet, heap[(at - 1) / 2]); at = (at - 1) / 2) {
        heap[at] = heap[(at - 1) / 2];
    }
    heap[at] = packet;
}

static struct packet *pop(void) {
    struct packet *first = heap[0], *last = heap[--heap_size];
    int at = 0;
    for (int child = 1; child < heap_size; at = child, child = 2 * at + 1) {
        if (child + 1 < heap_size && is_before(heap[child + 1], heap[child])) child++;
        if (!is_before(heap[child], last)) break;
        heap[at] = heap[child];
    }
    heap[at] = last;
    return first;
}

static const unsigned char *tcp_header(const struct packet *packet) {
    return packet->data + 4 * (packet->data[0] & 15);
}

static double cost(const struct packet *packet) {
    const unsigned char *tcp = tcp_header(packet);
    bool is_peers = (tcp[0] << 8 | tcp[1]) == peer_port || (tcp[2] << 8 | tcp[3]) == peer_port;
    bool has_data = tcp + 4 * (tcp[12] >> 4) < packet->data + packet->length;
    return (is_peers ? has_data * peer_cost : 1) + packet->length / UNIT_BYTES;
}

// Moves the packet's time on to when it has passed the machine's link. Frees it if it is dropped.
static bool pass(struct machine *machine, struct packet *packet) {
    if (machine->free_at - packet->due > queue_s || drand48() < machine->loss) {
        machine->drops++;
        free(packet);
        return false;
    }
    machine->packets++;
    machine->bytes += packet->length;
    if (machine->units_per_s > 0) {
        double earliest = packet->due - BURST_UNITS / machine->units_per_s;
        machine->free_at = fmax(machine->free_at, earliest) + cost(packet) / machine->units_per_s;
    }
    packet->due = fmax(packet->due, machine->free_at);
    return true;
}

static void deliver(int to, const unsigned char *data, int length) {
    if (write(fds[to].fd, data, length) != length) machines[to].drops++;
}

static void take_packets(int from) {
    static unsigned char data[1 << 16];
    static long serial;
    int length;
    for (int n = 0; n < READS_PER_TURN && (length = read(fds[from].fd, data, sizeof data)) > 0;
         n++) {
        int to = data[19] - 1;
        bool is_tcp_over_ipv4 = length >= 40 && data[0] >> 4 == 4 && data[9] == 6;
        if (!is_tcp_over_ipv4 || to < 0 || to >= machine_count) continue;
        if (from == 0 || to == 0) {
            deliver(to, data, length);
            continue;
        }
        struct packet *packet = malloc(sizeof *packet + length);
        *packet = (struct packet){.due = now(), .serial = serial++, .to = to, .length = length};
        memcpy(packet->data, data, length);
        if (pass(&machines[from], packet)) {
            packet->due += delay_s;
            push(packet);
        }
    }
}

static void move_packets_on(void) {
    for (double until = now(); heap_size > 0 && heap[0]->due <= until;) {
        struct packet *packet = pop();
        if (packet->has_passed_both_links) {
            late_s += now() - packet->due;
            delivered++;
            machines[packet->to].pushes += (tcp_header(packet)[13] & TH_PUSH) != 0;
            deliver(packet->to, packet->data, packet->length);
            free(packet);
        } else if (pass(&machines[packet->to], packet)) {
            packet->has_passed_both_links = true;
            push(packet);
        }
    }
}

static void obey_one_line(void) {
    char line[100];
    int at;
    double units_per_s, loss;
    if (!fgets(line, sizeof line, stdin)) exit(0);
    if (line[0] == '?') {
        printf("%f %ld", late_s, delivered);
        for (struct machine *it = machines; it < machines + machine_count; it++) {
            printf(" %ld %ld %ld %ld", it->packets, it->bytes, it->drops, it->pushes);
        }
        puts("");
        fflush(stdout);
    } else if (sscanf(line, "%d %lf %lf", &at, &units_per_s, &loss) == 3 && at >= 0 &&
               at < machine_count) {
        machines[at].units_per_s = units_per_s;
        machines[at].loss = loss;
    } else {
        fprintf(stderr, "wire: cannot read the line %s", line);
        exit(2);
    }
}

int main(int argc, char **argv) {
    machine_count = argc - FIRST_FD_ARGUMENT;
    if (machine_count < 1 || machine_count > MAX_MACHINES) {
        fputs("usage: wire DELAY_MS QUEUE_MS PEER_COST PEER_PORT SEED FD...\n", stderr);
        return 2;
    }
    delay_s = atof(argv[1]) / 1e3;
    queue_s = atof(argv[2]) / 1e3;
    peer_cost = atof(argv[3]);
    peer_port = atoi(argv[4]);
    srand48(atol(argv[5]));
    for (int at = 0; at < machine_count; at++) {
        fds[at] = (struct pollfd){.fd = atoi(argv[FIRST_FD_ARGUMENT + at]), .events = POLLIN};
        fcntl(fds[at].fd, F_SETFL, O_NONBLOCK);
    }
    fds[machine_count] = (struct pollfd){.fd = STDIN_FILENO, .events = POLLIN};
    setvbuf(stdin, NULL, _IONBF, 0);  // Lines in a buffer would be hidden from ppoll.
    prctl(PR_SET_TIMERSLACK, 1);
    for (;;) {
        move_packets_on();
        double wait_s =
            heap_size > 0 ? fmin(fmax(heap[0]->due - now(), SHORTEST_SLEEP_S), 0.5) : 0.5;
        ppoll(fds, machine_count + 1, &(struct timespec){.tv_nsec = wait_s * 1e9}, NULL);
        if (fds[machine_count].revents) obey_one_line();
        for (int at = 0; at < machine_count; at++) {
            if (fds[at].revents) take_packets(at);
        }
    }
}

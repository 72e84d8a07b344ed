# Many small machines on one large one

> Area: performance. Status: current. Result: One machine shows the burst and the silent voters that only separate machines had shown.

On loopback a blip has a ready p99 of 38 ms. With 40,000 real clients on separate machines it takes seconds, and a burst feeds its own overload.
Such a run needs 25 machines, which is too dear for designing a controller. `scripts/bench-saturation.py` is a scale model of it.

## What had to be short

| Short on separate machines | In the model | Not used, because |
|---|---|---|
| A round trip of 2 to 3 ms, and a tunnel that queues by packets | One small router between tun devices. A machine's two directions share a queue | The kernel had no netem. A token bucket on ifb, as in the first prototype, gives no delay and no loss |
| CPU, much of it withheld | A quota of the control group, in periods of 10 ms | Stopping a process in turns also stops it while it has nothing to do |
| Disks of 125 MiB/s and 3,000 operations | The same caps, on a loop device for each voter | A capped sync on a shared file system holds up everyone's |

An instance costs the same at any scale: it lists services of 50, and hears the same config writes. So the fleet, the data, the links and the CPU are divided by 20, and times are kept.
Packets between nodes do not get fewer with the fleet, so each costs a twentieth of a client's. The disk is not divided, since a sync writes a whole block however little it holds.

## Tuning the one free number

A voter's share of a core was fitted to the blip, the burst and the slow voter together. Single runs.

| Voters; the slow one | Result |
|---|---|
| 0.16; 0.10 from the start | The burst matched. But the slow voter had the *shortest* line: it finished too few handshakes to collect clients |
| 0.18; 0.10 from 8 s on | The module's blip matched. With etcd's client the median was 4.4 s, against 0.9 to 2.4 |
| 0.21; 0.12 | Both blips matched, and the slow voter ended a burst with the longest line. With etcd's client it started almost nobody |
| **0.21; 0.14** | Kept |

**So a slow voter keeps a line because it slows down after clients have chosen it,** in this model at least. I had expected a voter that is always slow to show it.

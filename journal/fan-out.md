# Fan-out, and what else stood between the blip and 50 ms

## The problem

The first full blip passed every check, with a ready p99 of 2,900 ms against a target of 50
([baseline.md](baseline.md)). The nodes used 2.4 of their 3 cores. The drill's timeline by the second
showed where the slow instances were, and `perf` on the nodes showed why.

Each row below is one run of `tidewater drill blip --warm-up 8 --data-keys 200000` (warm-up 10 in the
last), on a 32-core machine that ran nothing else. Times are milliseconds. Single runs find
bottlenecks; they are not the published figures.

| Step | Ready p50 | Ready p99 | Worst second's p99 during expiry | Typical second late in the ramp | Put p99 | Cores |
|---|---|---|---|---|---|---|
| Baseline `cf7f7e2` (400,000 keys) | 63 | 2,605 | | | 334 | 12.2 |
| Another interval tree, deadline pacing, slices of 3, time slices (`bc084ba`) | 34 | 1,351 | 1,794 | 60 to 660 | 136 | 11.6 |
| The same, with the kernel's default time slices | 34 | 1,114 | 1,417 | 55 to 420 | 106 | 11.4 |
| With huge pages | 33 | 1,064 | 1,450 | 100 to 930 (while being profiled) | 93 | 11.7 |
| With huge pages and pinned shards | 26 | 713 | 864 | 35 to 85 | 55 | 11.2 |
| Small prefix groups paced too, fewer consensus messages, front end off the state's lock (`a469994`), half the allowance | 26 | 70 | 161 | 40 to 85 | 14 | 10.5 |

## Matching: a library that did not prune

During the three seconds of expiry, a third of all CPU was `memcmp` and the interval tree's iterator.
We had chosen `interavl` from its description ("optimised for stabbing") without reading its search.
It prunes right subtrees only, so each change visited half of the 800 watched prefixes, on every
shard. `rb-interval-map` prunes both sides and is now about 1% of the profile. A hash of prefixes
would be faster still, but arbitrary ranges would need a second structure, or a scan that one client
could make as long as it liked.

## Pacing: sweeps, then deadlines

A delivery costs about 35 µs here, of which the event itself is about 1. The rest is the system call,
the receiver's side of loopback TCP, and waking its sleeping virtual CPU (15% of the whole profile is
that wake-up). So the only lever is the number of writes.

- **Sweeps** (the baseline): serve every stream that is owed something, at least every 110 ms. Late in
  the ramp that is about 20,000 writes a second on each shard, 70% of its core.
- **Deadlines** (shipped): serve a stream when its first event is 160 ms old. A stream is then idle
  until its next event, so the same worst delay takes fewer writes, and they spread out by themselves.

Both keep an allowance of immediate writes, so a quiet cluster adds no delay. The allowance was hard to
size. At 10,000 a second the blip spent a third of each core delivering early what could have waited;
at 5,000 the blip was good, but `steady` needs about 9,000 to deliver the global key without a hold.
What differs between the two is the requests, so each socket read now draws on the allowance as well.

## A wrong guess that cost 600 ms

A lock's next waiter should not wait 160 ms, so changes to ranges with one or two watchers skipped the
pacing. We reasoned that these could cost no more than the writes that cause them. But a shard holds a
fifteenth of the fleet, so 8 s into the ramp most *services* had one or two watchers on it, and expiry
deletes 15,000 registrations a second. Those went out one write each, in bursts. Only single keys
skip the pacing now.

## Scheduling

A put took 1.2 ms on an idle cluster and 10 ms in the blip, with a fifth of the CPU idle. We blamed
time slices: Linux lets a running shard finish its 3 ms before the woken consensus thread gets the
core. Asking for shorter slices for the commit threads made no measurable difference (rows 2 and 3).
Pinning each shard to a core did (row 5). Our reading is that the scheduler was often waking two
shards on one core while another idled.

## What failed

- One sitting ran while the host withheld 10 to 20% of the virtual CPUs' time. The first fleet, started
  in 8 s, did not get ready within 18, and one run lost five live sessions. That was a real fault
  in admission, not noise: see [admission.md](admission.md).
- In another run the host withheld half of the time. Every check passed, and ready p99 was 1,662 ms.
  The nodes have no spare CPU for such a host.

## Not built

Sharing encoded list replies between clients. Records are already in wire form, so a list of 100 keys
takes 7 to 22 µs to assemble, and a service's list changes about twice as often as any one shard is
asked for it. Only the few most popular services would ever hit.

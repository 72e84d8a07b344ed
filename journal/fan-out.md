# Fan-out, and what else stood between the blip and 50 ms

> Area: watches. Status: current. Result: Finds what made up the baseline's ready p99 of 2,900 ms.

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

## From 110 ms to under 50

A second pass, with `perf` cut by the second and a list of every slow instance's stages. Each row is
one blip of 40,000 with 100,000 data keys; the drill had 11 cores, and builds ran on six others. The
rest of the 110 ms was background writes at 2,000,000 keys ([checkpoints.md](checkpoints.md)).

| Step | Ready p50 | Ready p99 | Worst second of expiry | Last seconds | Cores |
|---|---|---|---|---|---|
| `1ae0ada` | 21.4 | 47 | 114 | 34 to 42 | 8.5 |
| The four changes below, and [kept lists](lists.md) (`16e5db0`) | 20.7 | 36 | 36 | 36 to 42 | 7.4 |
| [Commit news and forwards sooner](rounds.md) (`a6b83f7`) | 12.5 | 27 | 38 | 26 to 30 | 7.5 |
| The same with whole-program optimisation | 12.3 | 26 | 36 | 23 to 27 | 6.9 |

Another run of the second row had a p99 of 173 ms: for 3 s, syncs stalled every 0.65 s, most likely
behind other work on the disk.

- **Matching was still a seventh of a shard during expiry.** Each shard cloned every change, so three
  cores fought over its reference count, and then allocated twice to search the tree. The feed now
  lends its changes, and prefixes are in a hash by length. I had rejected that hash because a client
  could make the lengths many; sending prefixes over 96 bytes to the tree settles it.
- **Slices fed on themselves.** A slice was one stream for each 100 µs of the last pass. Once a delivery
  cost more than that, each pass made the next longer, until a request waited for every stream. Now
  only the requests' time counts.
- **The allowance was wrong at the start of a restart.** With few instances up there were few reads, so
  the shard spent 6,000 saved writes on the first moments of expiry and ran out of CPU. On separate
  machines the same eagerness filled the network. New watchers now shrink the allowance, which let me
  raise it for a quiet shard: the global key in `steady` took 76 ms.
- **Events are held by connection.** With a stream for each watch, ready p99 went from 221 to 43 ms
  and delivery from 631 to 182.

### What holding broke

With `--campaign call` the drill learns of a candidate from a watch, and ready p50 became 99 ms: that
one watcher now waited behind the fleet. Any monitor would. I considered favouring busy streams or old
connections; a quiet monitor is not the first, and a dead fleet is the second. Connections with few
watches have a line of their own instead, and p50 was 14 ms again.

Its p99 was still 108 ms, all in the first 0.4 s. Each dropped Campaign call withdraws its key, and
39,000 such writes stood ahead of the new fleet's. Dead connections were meant to wait their turn, but
the next event's failed write ended them early. Now they are cleared over a second: 35 ms.

### Tried, and dropped

| Idea | Result |
|---|---|
| A hold of up to 1.7 s while over 150 watchers a second arrive on a shard | `burst` took 7.9 s against 7.0, one run each. It makes fewer writes, but in a burst the cost is the events' bytes. Not committed. |
| Shards not pinned | No difference with CPU to spare: p99 37 against 36 ms. |
| Not pinned, and default time slices | 77 against 43 ms with a stream for each watch, one run each. Both stay. |
| Waking a stream's task less | Not built. Its time is first touches of the connection's memory, which the write needs anyway. |

## What limits a burst

Nothing stands out. With the nodes saturated an instance costs a shard about 1.6 ms: 0.6 ms in 31
socket writes, 0.3 in h2, 0.1 each in reads, lists and events, and the rest spread thin. Twenty of the
31 round trips are watch creations, which Go's client sends one at a time. In one run two nodes
started 1,200 instances a second and three started 640, with the same profile, so where the host puts
a node's virtual CPUs matters more than anything left here. The last node sets the figure.

On 11 cores the drill saturates first, and a quicker server then looked slower (9.4 s, then 11.3). I
compared servers on nodes of 2 cores with 26,000 instances, which leaves the drill half idle.

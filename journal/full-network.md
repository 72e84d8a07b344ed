# What a node does when its network is full

> Area: overload. Status: superseded. Result: A node times the queue on its link; see [one design for overload](overload.md).

## The problem

On separate machines, 40,000 instances on five voters had a ready p99 of 10 to 13 s, with the servers
at a third of their cores. The node backed off only once renewals took over 75 ms. A starting instance
makes 27 round trips in a row, so by then it needed seconds. All figures are single runs with 200,000
data keys, on the machines that [separate-machines.md](separate-machines.md) describes.

## What the packets are

Counted by the kernel on one generator's connections, 30 s into a blip of 40,000, when they are 15 s
old on average:

| For each instance | On 12 replicas, usual hold | On five voters, hold near 1.2 s |
|---|---|---|
| Data packets received | 105 | 55 |
| Data packets sent | 36 | 36 |
| Pure acknowledgements sent | 80 | 30 |
| Pure acknowledgements received | 4 | 10 |
| Bytes received | 163,000 | 153,000 |

Requests are the 36, with any HTTP/2 window updates among them, and their replies are about as many.
The rest is events: a packet for each write, and another for its acknowledgement. The server pings only
a silent client, so there were no pings to count. Peers were 9% of a replica's packets and 20% of the
leader's, with the fleet on the voters. So events are all that can be made fewer, and nothing makes the
bytes fewer: half are lists, and the values are random.

## The signal

| Candidate | Why not |
|---|---|
| The delay of renewals | It includes a sync and apply, so its threshold has to be high. At the start of a burst there are no renewals. |
| The kernel's round trip on client sockets | Events are acknowledged late, by 40 ms, and the kernel counts that. |
| A ping on the control links to peers, every 20 ms beside other messages | Kept. It uses frames that every version answers. |

The figure is the least wait of at least three pings in 50 ms, over the link's quickest in a minute or
two. It cannot see a queue near a client, and a host that withholds the CPU looks like a queue.

## Five steps, and what forced each

**1. Hold events longer while a queue stands** (`c85e0fa`). First on one machine, with each of five
voters behind a cap of 35,000 packets a second and 8,000 instances: 15,663 ms before, 389 ms after. That
trial also capped early writes by the number of connections; the allowance for new watchers had the
same effect, and replaced it. Then on real machines, 40,000 on the voters:

| Longest extra hold | Ready p50 | Ready p99 | Delivery p99 |
|---|---|---|---|
| None, but for slow renewals | 954 ms | 5,079 ms | 1,004 ms |
| 400 ms, two runs | 369; 684 ms | 2,228; 3,031 ms | 840; 1,360 ms |
| 1 s, four runs; kept | 313 to 471 ms | 1,696 to 2,474 ms | 1,221 to 1,343 ms |

**2. Space out new clients** (`aec01e0`). `burst` then lost 168 live sessions, and took 66 s with 253,290
unanswered health checks. Half the fleet was let in within 3 s, about five times what the links could
start. The old gate was either shut or wide open, and one quick round of renewals opened it. A pause that
follows the queue up and decays slowly brought the same burst up in 33.7 s with no retry at all.

**3. Let a starved shard leave its core** (the same commit). In that collapse a shard was 1.8 s late
while the machine was not fully busy. My reading is that one of the network's own threads, at a higher
priority, had taken the core that it was pinned to. I first blamed pinning for the blip too: 2,474 ms
pinned and 1,696 unpinned. The repeat gave 1,704 pinned and 2,015 unpinned, so that was noise. Steps 2
and 3 were measured only together.

**4. Let a client that renews leave the line** (`134b388`). With two voters cut off, leadership lag was
30.8 s, and 144 instances were still not ready 70 s after the ramp. A client that had moved, and whose
watch arrived before its renewal, stayed behind thousands of new ones. With this the lag was 9.7 s.

**5. Send new clients elsewhere** (`7987287`). That same run lost 38 live sessions. The drill's clients try
the next endpoint when their first is dead, so one survivor was offered 24,000 instances. It took them
in one by one until it was at its 20,000 descriptors and could not renew; its clients then moved in a
herd and did the same to the next. A shard whose link is full now refuses up to 160 clients a second
that have waited 2 s, and closes their connections. The run then passed, with all ready in 47.8 s. I left
the drill as it was, although the Rust client shuffles its endpoints.

It is not free. When every node is full the moves are useless, and `burst` went from 33.7 to 44.0 s,
with 95,370 refusals. With 2,000,000 keys it took 63.4 s. A lost session is worse than a late start, so it stays. Sending away the newest
would keep the line fair, but the same few would be refused again and again until a Go client ran out of
retries.

**And it is not enough.** The last run with two voters cut off, at `269de7f` with 2,000,000 keys, collapsed
about 40 s into the blip. The three survivors moved 60,000 to 140,000 packets a second for only 10 MB/s,
their queues reached 600 ms, and they had not recovered 90 s later. The fleet was not up within the drill's
100 s, and I stopped the checks 36 s after that, so how many sessions were lost is unknown. Such small
packets are presumably health checks, refusals and reconnections, which grow with the clients that wait and
which no step here reduces; step 5 adds to them. The host was also withholding two thirds of a core from
each. So the one pass was marginal. ([collapse.md](collapse.md) has the causes and the fix, which replaced steps 4
and 5.) What I would try next is to send a client away only to a peer that is
known to have room, and to hand leadership to the node with the shortest queue, since every follower takes
the leader's queue for its own.

A `blackout` on that build was still admitting clients slowly 64 s after the cut, with a queue on every
node, when my next run's start ended it. I did not find the cause. A second one passed, all ready in 33.7 s.

## A wrong guess

A `failover` was still admitting clients 30 s after its ramp, when I cut it short by mistake. I blamed a
crowded host's hiccups for keeping one voter's pause high, and made the pause rise more slowly (`136d101`).
The likelier cause, seen only in step 5, is that this voter had been offered 16,000 instances. The slower
rise is in the 44.0 s too, and I did not separate the two.

## Recovery

In the middle of a blip of 40,000, each voter was capped at 150 Mbit/s for 20 s, about a third of what it
was sending. No session was lost, 715 clients moved, and all were ready 13 s after the cap was lifted.
That was before step 5.

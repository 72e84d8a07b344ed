# One design for overload

> Area: overload. Status: current. Result: Three queueing delays decide when events, new clients and writes wait.

[One window](one-window.md) has since replaced its rules for new clients.

## The problem

With 40,000 real Go clients on separate machines, a plain blip had a ready p99 of 21 to 38 s, and tens of
thousands of calls timed out. The drill's client showed 6 s on the same machines. etcd's Go client sends each
call to the next node that has greeted it. A node greeted everyone and made each connection's first call
wait, so an instance queued as a newcomer once at every node, and the slowest line held up all who knew
that node. In a traced run the lines reached 1,900 to 5,000 while each voter sent 12 to 24 MB/s.

That line was one of eleven mechanisms for starts and deliveries, each added for one failed run
([admission.md](admission.md), [fan-out.md](fan-out.md), [full-network.md](full-network.md),
[collapse.md](collapse.md)). They read the clock themselves, so none could be simulated. Several assumed what
a write costs, and two took any commit over 75 or 125 ms for a full link.

| Was | Is |
|---|---|
| The entrance, its pause for the link, one client for each quorum trip | A window on starts |
| The allowance, the hold for the link, the hold for renewals, the express line | One hold, with a few early deliveries |
| Slices by assumed cost; a turnstile for handshakes | Turns in each pass, from one scheduler |
| Appointments; the exit's turnstile | One timetable type |
| | New: a slow node greets late |

Their 39 constants became 26, of which 20 are in `Tuning`. The aim was a third.

## Where a client waits

| Option | Verdict |
|---|---|
| Only `LeaseGrant` waits | Tried on the release: 5.0 s. But a starved node stayed in every rotation (8.1 s against 1.7), and clients without a lease had no limit |
| No limit | Tried on the release: 4.0 s, and 56 sessions were given up when all came at once |
| A mark on the lease or in a header, saying that the instance has begun | Not built. Clients without a lease carry none, and a slow node still gets its share of every start |
| Before the TLS handshake | Not built. Nothing shows yet whether the client waits in silence, and [those that probe gave up by the hundred thousand](admission.md) |
| **Before the greeting** | Kept. The client itself then avoids the nodes that have not admitted it, and no node needs to know of another |

A client that is not greeted cannot say that it brings a session, and `etcdctl` gives up dialling after 2 s.
So the greeting is held for 1.8 s at most, and behind it is the old line for calls, now ordered by the
connection's age. In a storm whose lines are all longer than that, an instance can again wait at more than
one node, though at the front of all but the first.

**A window, not a rate.** The dear part of a start, its lists, comes four commits after its admission, and
many connections turn out to be an instance's second and cost nothing. A rate would have to guess both.

**A delay, not a vote.** A node that left the rotation outright would need to know that others have room,
and a rule to keep all from leaving at once. Greeting late by 27 times its excess delay needs neither. GOAWAY
goes only from a follower that cannot serve. From one that is merely slow it would move no stream, double the
descriptors, and cost the slow node a handshake for each client.

**Not built: greeting first by a hash of the address.** It saves a handshake only if the other nodes hold
theirs back for the whole storm. A node cannot tell that a connection is an instance's second, since a
client may know any two of five, so it must answer within the client's deadline anyway. What would be left is
a start on one connection, which the release showed to be worth about a fifth (4.1 s against 5.0). And the test
fleet has sixteen addresses, too few to judge a hash by.

## Wrong guesses

**That a greeted client calls at once.** The first version admitted a connection for good. In
`TestStormIsServedAFewAtATime` the clients dialled, paused for want of CPU, and then all started together: a
quarter were ready after 62 to 81% of the storm, against 87 to 94% with no window at all. A late shard also took
clients that it had not yet read for finished. Now an unused admission lapses and quiet is counted in ticks,
and the figure is 28 to 45%. The two changes were not timed apart.

**That a shard's queue shows in single ticks.** On separate machines the network's threads keep a shard off
its core in bursts. The least lateness of three ticks was about 5 ms while calls waited 100, so the window grew to
400 to 1,200 a node and the queue moved inside. A sample is now the sum of three ticks, as a call's wait is.

**That a silent client has finished.** In the simulated fleet, once the link's queue passed 100 ms, starting clients
passed for finished and the queue ran away: renewal p99 was 1.1 to 2.3 s in a burst. Adding twice the queue to the
quiet time gave 0.5 to 0.7 s, and all were ready about a tenth later.

**That a longer wait for the greeting is free.** At 1.5 s the leader's line overflowed into waiting calls, and 53 timed
out, so I made it 3 s. In the simulated fleet a client whose only node restarted in a burst then used 4.2 s of its
5.3, and small changes lost up to 196 sessions. At 1.8 s none did.

**That withholding Go's bandwidth probe for 2 s was enough.** Renewals are further apart than that, so every one
carried the answer and earned another probe. It now waits for 2 s of silence from the client.

**That a hold should integrate.** The old one rose for as long as any queue stood, so a steady 4 ms from any
source took it past 1 s. It is now in proportion to the queue, and only its speed is limited.

**That a fair lock is harmless.** Once long reads shared bcrypt's pool, a mass expiry on crowded cores took 10 to 16 s
instead of 6.5 and cost sessions. Apply slept in most samples, so a lock in its way was the first guess, but stacks
showed it idle. They showed 88 of about 290 shards waiting in `Workers::rank`. The pool woke a worker while it held
a `parking_lot` mutex, which was then handed to that worker, at a niceness of 12 on a full core. The standard mutex
goes only to a thread that is running. With it, and the wake-up after the unlock, the expiry took 6.5 s again.

## Measurements

One machine of 32 cores, five nodes of 3, 40,000 instances and 50,000 data keys, built without whole-program
optimisation: `drill blip burst --warm-up 7`. Three pairs, alternated. The new build is `f3cf46f`, before trips of
three ticks and with twice today's delivery turns. It also has other changes since the release.

| | Release | New |
|---|---|---|
| `blip`: ready p99 | 59, 72 ms; 1,090 ms while the host withheld CPU | 77, 85, 96 ms |
| `blip`: cores | 11.2, 11.3, 12.3 | 11.6, 11.7, 11.8 |
| `burst`: all ready | 14.1, 15.1, 18.2 s | 10.8, 11.3, 11.6 s |
| `burst`: delivery p99 | 8.0 to 8.8 s | 2.4 to 2.5 s |
| `burst`: put p99 | 196 to 213 ms | 770 to 1,147 ms |
| `burst`: leadership lag | 0.42 to 0.50 s | 0.92 to 1.23 s |

Five voters of 4 cores and sixteen machines of Go clients, with mutual TLS and 2 GB: 40,000 instances with two
endpoints each. Single runs. Every voter was out of CPU for the whole ramp: 1.8 cores in the server, 1.35 in the
test network and the kernel, and 0.4 withheld by the host.

| Build | Ready p50 | Ready p99 | All ready | Calls that timed out | Sessions lost |
|---|---|---|---|---|---|
| Release, two runs | 10.6; 5.6 s | 38.0; 29.5 s | 57.5; 48.9 s | 92,452; 46,224 | 0 |
| `f3cf46f`, without whole-program optimisation | 2.0 s | 6.3 s | 32.1 s | 273 | 0 |
| And trips of three ticks, a slower window, half the delivery turns | 2.2 s | 5.4 s | 33.8 s | 117 | 0 |
| And fewer probes, whole-program optimisation, and the rest of the tree's changes | 1.3 s | 2.9 s | 31.7 s | 0 | 0 |

The last row's changes were not timed apart. It held greetings for up to 3 s, but no instance took over 1.6 s to
get its session. The release gives the drill's one-connection client 2.3 s on these machines.

A wider window was tried once, with `crowded` at 50 ms, at least 32 places and a hold of at least 1 s. The store came
up 6 s late by mistake, so its p99 of 13 s compares with nothing. It did show the queue moving inside: a start's
watches took 2.3 s at the median, against 0.9.

## What is left

- The blip is bound by CPU, and half of a start is its 20 watch creations in a row. A p99 of 2 s needs a cheaper call.
- A power cut, with the nodes serving after 1 to 2 s, had a p99 of 11.6 s and 5,214 calls that timed out, at `9a33ee2`.
  The release had 50 s and 165,369.
- A node that loses packets without a queue is seen as slow only if it is a voter and [loses very many](bad-link.md).
- `crowded` is near an edge on both sides: see [ablation.md](ablation.md).
- A blip with two voters cut off collapsed. [two-cut-off.md](two-cut-off.md) has the causes.
- Single keys are not held longer for want of CPU, so a fleet that watches busy config keys saves fewer writes than in
  the figures above. A timer of their own was not built: it would double the writes when both holds are 160 ms.
- At 40,000 instances `overload` gave a busy bystander's puts a p99 of 26 s. By arithmetic, not traced: connections
  past their equal share of memory are not read, so the fair queue never sees that backlog.

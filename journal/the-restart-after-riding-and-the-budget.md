# The restart on separate machines, after riding events and the clients' budget

> Area: performance. Status: superseded. Result: The module's burst takes a third less time. A stock blip still sends as many packets, and those set its time.

**The question, written before the machines were borrowed.** Events now ride on renewals under pressure, and our clients wait in silence and move from a budget.
On one machine each cuts packets or dials. Do they shorten the tunnel's queue and the time to ready of 40,000 real clients, and does a burst stop feeding itself?
What is the bottleneck then? Only the main job's 25 machines have that queue and those withheld cores.

## Method

Five voters and twenty fleet machines of 4 cores, mutual TLS, 2 GB, and disks of 125 MiB/s and 3,000 operations a second. No link-time optimization.
`25792395` and the new build ran in turn, each with its own module and its own data folders, and were restarted 30 s before each run. etcd's client had two endpoints.
There were two sets of machines, and **the new build was not the same throughout:**

| Mark | Build | Machines |
|---|---|---|
| ¹ | `414b2950`, traced like its control | The first set |
| ² | `a88f251f`: connections that renew elsewhere wait long too | The second, slower set |
| ³ | `b34d09e2`: with the quick dials and the turns for moving sessions | The second |

The hosts withheld 0.2 to 0.7 of a usual voter's cores, up to 1.2 of the worst one's, and up to two thirds of the worst fleet machine's CPU.
The *usual* p99 is that of the median fleet machine. A burst had no dead fleet before it.

## Results

| Workload | Figure | `25792395` | New | Target |
|---|---|---|---|---|
| Blip, etcd's client | Usual p99 | 1.13¹; 2.00², 1.53², 2.56³ s | 1.04; 1.65, 1.49, 1.87 s | 0.5 s |
| | True p99 | 18.9; 2.2, 18.2, 5.7 s | 1.1; 4.3, 2.8, 2.6 s | |
| | A put's median | 34; 61, 50, 72 ms | 31; 55, 49, 55 ms | 15 ms |
| | Packets a second from a voter | 28,500; 26,900, 26,800, 26,100 | 29,100; 26,100, 26,400, 25,800 | |
| | Sessions lost, all by first fleets | 5; 0, 2, 0 | None | |
| Blip, module¹ | Usual p99; a put | 0.32 s; 27 ms | 0.34 s; 25 ms | 0.1 s; 15 ms |
| | Packets a second from a voter | 22,900 | 16,100 | |
| Burst, module | All ready | 45.5¹; 51.2², 59.3² s | **26.3; 38.2, 33.2, 35.3³ s** | 15 s |
| | Connections closed under clients | 128,961; 37,821, 171,207 | 0; 1,849, 2,289, 3,142 | |
| | Sessions lost | 0; 0, 6 | 0; **585**, 0, 0 | None |
| Two voters silent for 30 s, module | Usual p99 | 29.7¹; 47.8³ s | **11.2; 19.4 s** | 1 s |
| | Sessions lost; never ready | 0, 0; 2,160, 598 | None | None |
| | Times in doubt | 4,367; 56,759 | 586; 3,291 | |

- The true p99 is one starved fleet machine's in every blip where it stands out.
- The 585 were on the two fleet machines from which the host withheld 62 and 66%. The old module lost none there just before, at 52 and 63%. One run cannot say whether the budget is to blame.
- The voters went silent 13 s into the first pair's ramp, and 22 s into the second's. In the old build's second run one of them probably led, which was not controlled.
- In the new build's first such run, one change of the global key was heard 50 s after it was due. I take it for a put that lay on the way to a silent voter and was applied afterwards. That was not traced.

## Where the time goes

The newest run of each, with the new build. The limits are those counted for these machines: two round trips and a sync for a put, and today's bytes on five links of 70 MB/s.

| | Blip, etcd's client³ | Blip, module¹ | Burst, module³ |
|---|---|---|---|
| Limit | 0.11 s for a start | 0.025 s | 18 s for all |
| Half were ready after; 99%; the last | 0.92; 2.6; 6.0 s | 0.07; 0.35; 1.0 s | 25.3; 34.4; 35.3 s |
| A voter's shards ran; waited for a core | 1.2; 2.2 cores | 0.8; 1.5 | 0.9; 1.7 |
| Its consensus threads ran | 0.25, and 0.37 on the leader | 0.28; 0.40 | 0.27; 0.41 |
| Its machine was busy; was withheld | 3.1; 0.45 | 2.6; 0.35 | 2.8; 0.33 |
| It sent | 44 MB/s | 40 MB/s | 26 MB/s |
| Why the last were last | A fleet machine | They came late in the ramp | The line |

The report gives the 99th percentile and not the 90th. The disk is [no part of it](a-put-on-separate-machines.md).

## What stands in the way

1. **A stock fleet's packets.** Riding saved 30% of the module's and almost none of etcd's client's. My guess was that its watches and its renewals are often on different nodes.
   Build ² makes such connections wait long too, and the count fell by only 2%, so that guess was at best incomplete. The packets have not been sorted by kind. That is the next step.
2. **A burst leaves the links idle.** In the first run the voters sent 11, 17 and 31 MB/s in the first three spans of 5 s, and 81 in the last, while 5,000 to 8,000 clients waited at each.
   The handshakes' packets cut the window of starts, and it regrows slowly. A node that decides before the handshake, and a window that returns at once, should get near 18 s.
3. **Placement.** With two voters silent, one of the other three kept a line of 1,200 to 2,600 for 20 s while two had almost none.
4. **A running fleet sends more than a starting one.** After the module's ramp a voter sent 29,000 packets a second, for 17,000 to 22,000 events, and its event delay swung between 0 and 0.8 s.
   It waits only once a queue stands, and stops as soon as the queue has gone.

## On one machine

The drill's 40,000 on five nodes of 3 cores, with 100,000 keys. The newer drill played against both servers, alternately, on a quiet machine. The new one is `8a08b8ee`.

| Three runs each | `25792395` | New |
|---|---|---|
| `blip`: ready p99 | 39.9, 34.3, 31.2 ms | 41.0, 34.0, 30.7 ms |
| `blip`: event delivery p99 | 195, 190, 188 ms | **483, 578, 516 ms** |
| `burst`: all ready | 10.5, 10.2, 9.4 s | 9.9, 10.7, 10.0 s |
| `burst`: writes to an instance | 52, 50, 48 | 46, 47, 46 |
| Hand-overs a second, 20 clients | 423, 433, 422 | 437, 429, 458 |

**Events in a blip got later, and now miss their 250 ms,** for 2% fewer packets. The likely cause is that a shard which is over 75% busy, as in the mass expiry, now delays events
by up to 3 s where it was 1 s, and single keys with them. That was found too late to try a change, and is listed as riding-1.

# 400,000 instances, through a failover

> Area: performance. Status: superseded. Result: 0.4.0 lost sessions at 400,000 behind tiers of replicas. [Edges](tenfold-on-edges.md) have since carried them.

**Not achieved. 0.4.0 [loses sessions at 400,000](#the-question-after-the-fix), and [gets 200,000 through slowly](#the-question-that-this-leaves).** Before 0.4.0, a blip of 400,000 kept every session, but had a ready p99 of 20 s and failed one check. With the leader and a fifth of the replicas killed,
the fleet **had not got through after 65 s**. The limit is still that every node applies every write on one thread. [separate-machines.md](separate-machines.md) has 0.1.0's runs.

## The runs

Single runs on separate machines, without TLS, with the drill's stock fleet. Each block is another set of machines. Their network is a tunnel that takes about
1.3 cores of a loaded replica. † marks a build without link-time optimization. No run lost a session or gave a wrong answer.

| Build | Instances; replicas | Cores of a replica; of a generator's machine | Also | Ready p50; p99 | Leadership lag | Checks |
|---|---|---|---|---|---|---|
| `c7ad885`† | 100,000; 25 | 4; 2 | | 766 ms; 16.9 s | 3.0 s | **4,423 puts unacknowledged** |
| `0246a1b`† | 100,000; 25 | 4; 2 | | 872 ms; 27.4 s | 0.86 s | Passed |
| | | | Failover, 30,000 puts a second | 1.4; 17.2 s | 5.6 s | Passed |
| `d44c818`† | 100,000; 25 | 5; 3 | 2 GB | 231 ms; 1.17 s | 0.78 s | Passed |
| | | | 2 GB, 65,000 puts a second | 502 ms; 3.9 s | 8.2 s | Passed |
| `533461a`† | 100,000; 25 | 6; 3 | | 191; 705 ms | 0.38 s | Passed |
| | | | Three shards, not pinned | 174; 819 ms | 0.34 s | Passed |
| 0.1.0† | The same machines | | | 198 ms; 1.73 s | 1.62 s | Passed |
| `c33563b` | 400,000; 100 | 6; 3 | 2 GB | 2.9; 20.2 s | 39.3 s | **99,183 of 2.6 million puts unacknowledged** |
| | | | 2 GB, failover | 5.6; 66 s | **No leaders at the end** | **52,670 never ready; views incomplete** |
| `29d4149` | 200,000; 50 | 6; 3 | Failover | 410 ms; 2.54 s | 6.4 s | Passed |
| `29d4149` | 40,000; 10 | 6; 4 | | 158; 367 ms | 0.25 s | Passed |

## What the rehearsals found

**Writes were paced with nothing full.** [replay-bound.md](replay-bound.md#the-bound-throttled-a-large-fleet) has the two causes. Their fixes were measured together: put p99 went from 11 s to 22 ms.

**The generators were full,** which I missed in the first run and which is why the second is no better. Their processes used under half a core, but their machines
were busy for 1.4 cores and lost 0.5 more to the host, of 2. With 3 cores their timers were 12 to 28 ms late at p99 instead of 340 to 470.

**A wrong guess.** Shards waited for a core longer than they ran, so I suspected pinning. Three unpinned shards on six cores, by a patch that read the number from the environment, changed nothing.

**The drill overloaded a dead replica's neighbour.** A new instance whose endpoint was down took the next in the list, so four replicas held 7,400 clients and the rest 4,400. Its first step is now random. That is the drill's gain, not the server's.

## Why 400,000 fails

| Through the ramp | 100,000 | 400,000 |
|---|---|---|
| Apply on the median replica: running; waiting for a core | 0.23; 0.15 | 0.74; 0.15 |
| Apply on a voter, which has no fleet and 8 cores at 400,000 | 0.3 | 0.7 to 0.95 |
| The median replica's cores in use | 3.0 | 3.9 of 6 |
| The leader sends | 34 MB/s | 100 to 135 MB/s, with under 2 ms of queue |

I had expected the expiry to be the limit, as before. But the lease clock stood almost still through the ramp, and **starts, renewals and background puts alone filled apply.** These cores take about twice the
benchmark's time for each. The test network's share is the 0.15 that apply waits, and the tunnel's cores. It does not explain the voters. So the rest is ours.

With apply full, three mechanisms made things worse:

1. **Equal shares of write credit.** Each of 105 nodes has 156 KiB. A voter that takes 6,000 puts a second needs its writes back within 50 ms, and they took longer. Those are the unacknowledged puts. 0.1.0 gave every node 2 MiB, and passed that check.
2. **Slow replicas shed their sessions when all are nearly as slow.** Up to a quarter may count as slow, and which ones keeps changing. The blip made 180,000 such moves, and rebalancing 14,000 more, since a node asks only whether its own clients are starting.
3. **A replica 3 s behind sends all its clients away at once.** After the failover that happened over 600 times, to 80 replicas. The clients crowded others, up to 19,000 on one, and each move brought 20 watches to resume. Renewals timed out 1.4 million times.

The lease clock held throughout, which is why no session was lost and no leadership passed on. Dead leases were still draining when the run gave up. So P8's "gets through the storm" is not shown at this size, and the loop in 3 may feed itself.

## What is left to try

| Step | Expected | |
|---|---|---|
| Relays that mirror only the prefixes that their clients follow | The edge skips the data puts and two of a session's keys | Not built. The voters' apply would still be 80% full on these cores |
| Apply an entry's puts in key order, or on several threads | Lifts the voters too | Not built |
| Shares of credit by demand | Ends 1 | Not built. The bound must still hold at the first instant of a flood |
| Send clients away only while others have room | Ends 2 and 3 | Not built. The roster has what it needs |

The last two are small, but there was no machine time to try them at this size, and the storm model has no replicas.

## The question for the next run

Since then the feedback has been cut ([repeated-renewals.md](repeated-renewals.md)), and apply and history use several threads. One machine cannot hold the clients, so only separate ones can say:
**do 400,000 real clients finish starting after a failover, without crowding between replicas?** `scripts/bench-tenfold.py` makes that run. It has been rehearsed with 1,000 and 3,000 instances on loopback addresses.

The targets are a ready p99 of 0.5 s and a lag of 1 s when calm, and 2 s and 4 s with the leader and a fifth of the replicas killed. For a miss, the run must show which was full first:
apply, the shards, the leader's link or disk, or the generators. The smallest cluster that can say has 988 cores:

| Machines | Cores each | Why no fewer |
|---|---|---|
| 5 voters | 8 | Apply uses four threads only with eight cores |
| 80 replicas | 8 | The same. Each holds 5,000 clients, and 6,250 after the fault, where the sizing rule for this network is 4,000 |
| 1 coordinator | 8 | It sends 30,000 puts a second, and audits every change |
| 100 for generators | 3 | With two cores their timers were 340 to 470 ms late |

The script's first version could not have explained a miss. It sampled only nodes, every 2 s, so it would have hidden full generators' machines and steal, which misled the first runs above.
It summed threads of one name, which hides a single full one. And it made the fault from its sampling loop, so a slow metrics page could delay a kill by seconds.
Now every machine is sampled each second, and the fault has its own timer. In rehearsals with 600 instances and five replicas, calm and with the fault, every check passed,
and the kills came at 6.00 and 6.02 s.

## The next question: is 0.4.0 worse than 0.3.0?

Both runs of 400,000 failed before their blip and lost sessions, on hosts that withheld 41% of the median replica's CPU. The earlier failures had lost none.
**Is that the hosts, or a regression, and does the documented size of 200,000 still hold?** One machine cannot hold those clients.
The smallest cluster that can say is the documented one, of 498 cores: 5 voters and a coordinator of 8 cores, 50 replicas of 6, and 50 generators' machines of 3. Both builds run on it in turn.

## The runs of 0.4.0

Single runs with 2 GB, on a release build that had the final consensus, lease and apply code. 0.3.0 was built without link-time optimization. All four used 0.4.0's drill.
"Withheld" is steal as a share of steal and busy time, over 20 s early in the first fleet's ramp. **No run reached its blip, so none gives a time to ready.** The kills have their own timer, so they hit the first fleet.

| Server | Instances | Kills | CPU withheld from the median replica; the worst | Ready after 90 s | Sessions lost by the end | Times that a replica sent all its clients away |
|---|---|---|---|---|---|---|
| 0.4.0 | 400,000 | Yes | 33%; 84% | 354,890 | **223,846** | Not counted |
| 0.4.0 | 400,000 | No | 41%; 82% | 313,424 | **225,779** | 1,027 |
| 0.4.0 | 200,000 | Yes | 60%; 77% | 154,606 | **2,865** | 575 |
| 0.3.0 | 200,000 | Yes | 51%; 75% | All, too late for the blip's time | The drill gave no report | 192, in a run about 40 s shorter |

The checks that failed are about progress: readiness, leaders, sessions, views that stopped short, and unacknowledged puts. The one election in each run with kills is the planned one. No check found a wrong answer.

**What was full first: the hosts.** In the calm run of 400,000:

| Seconds into the ramp | Replicas: median; worst |
|---|---|
| 3 | 470 clients each. 2.7 cores ran, and 2.2 more were withheld; 5.6 at worst. The worst apply lag was already 1.2 s |
| 9 | The worst apply lag passed 3 s, at which a replica sends its clients away. The median was 0.01 s |
| 21 | 3,700; 6,100 clients. 70; 3,500 retransmissions a second |
| 33 | 3,300; 14,200 clients. 770; 17,700 retransmissions a second. Renewals took 2.3; 8 s |

The median replica's busiest thread ran for under half of the time, and its shards were a fifth busy. No listen queue overflowed, and no disk filled. The generators' timers were 8 ms late at p99.

**What is ours: the fleet does not settle.** The quarter of replicas that lost least CPU sent their clients away as often as the quarter that lost most: 10 times each at the median.
Replicas left a slow source 670 times, so a starved relay probably starves those below it. Those that stay current are then crowded. Clients timed out 1.9 million attempts to connect, and
the lease clock, which ran about 2 s behind, does not wait for a client that reaches no node. So loop 3 above still feeds itself. The storm model passes with every replica slow, so it lacks whatever matters here; lost packets and very unequal replicas are the suspects.

**Whether 0.4.0 is worse is not settled by these runs.** 0.3.0 did better on the same machines, but it ran second, once, and was given more CPU: its voters lost 47%, against 62%.
A comparison on one machine leans the same way: 40,000 instances, with five voters and ten replicas sharing six cores, in three alternate runs. Neither build collapsed, and neither had its first fleet up after 55 s.
0.4.0 then had 28,910, 28,712 and 36,872 instances ready, and lost 2 sessions in one run. 0.3.0 had 33,380, 34,526 and 35,914, and lost none. **Treat a regression under starvation as likely until it is ruled out.**

Mistakes:

- Steal showed while the data was loading: 0.7 cores on the median replica and over 4 on the worst. Nobody looked until both runs of 400,000 had ended, so the second added little.
- The voters' results from 400,000 were too large to fetch along with the others', and were lost.
- In both runs of 200,000 one generators' machine joined 20 to 28 s late. With a fixed time for the blip, that cost 0.3.0 its report.

The two clusters took 280 core-hours. [starved-replicas.md](starved-replicas.md) has the causes and the fix.

## The question after the fix

**Do 400,000 clients now finish starting behind real relays, and keep their sessions through a failover?** One machine showed the cause with 7,000 instances and paused processes, and cannot hold more.
The cluster is the one of 988 cores above. Steal is measured first, and one run with the kills comes before any other. A second run, calm, follows only if the first fleet comes up.

**No. The run failed, with far less steal than before, so the hosts do not explain it.** Build `6376942f`, without link-time optimization, with 2 GB, once. Steal was printed during the run instead of before it.
After 120 s, 398,110 instances had been ready and 81,626 sessions were lost. By the end of the checks 324,460 were. No blip came, so nobody was killed. No check found a wrong answer. The cluster took 115 core-hours.

| Seconds into the ramp | A replica's connections: median; most | Its retransmissions a second | Its apply lag |
|---|---|---|---|
| 18 | 3,410; 3,466 | 46; 501 | 0; 0.9 s |
| 30, the ramp's end | 5,680; 6,162 | 68; 2,897 | 0.02; 2.1 s |
| 42 | 4,720; 10,895 | 70; 10,976 | 0.02; 2.0 s |
| 66 | 3,124; 14,867 | 517; 24,816 | 0.01; 1.8 s |
| 114 | 1,306; 18,535 | 62; 9,570 | 0.01; 1.1 s |

- The hosts withheld 10 to 15% of the median replica's CPU, and 47 to 68% of the worst one's.
- **The voters were not full.** Their busiest thread ran for about half of the time, and the median voter's link queued for at most about 10 ms. Replicas sent all their clients away 165 times, where it had been 1,027.
- **The clients moved by themselves, and never settled.** They gave up on a node's health check 2.6 million times, and on an attempt to connect 3.0 million times. Retransmissions rose on the worst replicas before the crowding did.
- **Moves were dear.** The disks have 8 GiB, so history was cut short 77 times. Watches were refused as compacted 2.8 million times, and the fleet listed 27 GB.

A likely loop, not shown: the slowest replicas drop packets, their clients move, each move lists again, and that fills the next replica's link. Neither the storm model nor the runs on one machine cut history short.
Next to try: add that to the model; find why a live watch's position is older than the history; and hold back a moved client's lists until its renewal is through.

## The question that this leaves

**Does the documented size of 200,000 hold with the fix?** The docs cannot recommend it otherwise. The cluster is the one of 498 cores. It runs the failover with 2 GB, as the failed run did,
and with 0.2 GB, which leaves more room for history and so tests the loop above.

**It holds, slowly.** Both runs of `6376942f` passed all 15 checks and lost no session. The cluster took 56 core-hours.

| Data | Ready p50; p99 | Leadership lag | Writes resumed after the kills | CPU withheld from the median voter; median replica; worst replica |
|---|---|---|---|---|
| 2 GB | 1.4; 10.6 s | 12.2 s | 0.11 s | 20 to 40%; 9 to 12%; 45 to 65% |
| 0.2 GB | 1.2; 13.3 s | 20.5 s | 0.08 s | 19 to 34%; 9 to 18%; 40 to 70% |

These runs do not prove that the fix made the difference: the run that failed at this size lost 60% of the median replica's CPU, and no other build ran on these machines.
Nor do they test the loop, since neither had a watch refused as compacted. `29d4149` had a p99 of 2.5 s on other machines, and that gap is not explained.

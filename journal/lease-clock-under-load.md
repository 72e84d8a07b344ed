# The lease clock under load

> Area: leases. Status: current. Result: The lease clock slows while nodes lag, so that load alone ends no session.

## The problem

At 200,000 instances on separate machines, load alone cost live sessions
([separate-machines.md](separate-machines.md), bottleneck 4). A dead fleet's leases run out within 2.7 s,
several times faster than a replica can end them. Lag held the clock only for a budget of 3 s, which was
meant for one sick node. After that, replicas fell 3 s behind and sent their clients to others like them.

To see it on one machine, a local patch made apply sleep for each change, which stands for a slow core of
its own. Six replicas took 0.67 to 1.33 times the given cost, and three voters half. *Overload* below is
how many times faster the leases ran out than a middling replica could end them with nothing else to do.
Starts and puts took about a ninth as much of the thread again. Every figure is a single run.

```sh
tidewater drill blip --nodes 3 --replicas 6 --instances 3000 --data-keys 2000 --config-keys 500 \
  --put-rate 100 --warm-up 12 --seed 1
```

## What ships

Each node times its expiries, and reports how many seconds it needs for a second of the clock. Reports
count the nodes at each figure. The leader runs the clock for the slowest, and that is free of the budget
when most need it. Lag, silence and having shed clients are figures on the same scale.

| Overload | Ready p99, before | After | Leadership lag, before | After | Sessions lost |
|---|---|---|---|---|---|
| 1.3 | 2,376 ms | 137 ms | 4.2 s | 5.0 s | |
| 2.5 | 9,896 ms | 457 ms | 8.2 s | 17.3 s | |
| 2.5, `failover` | 8,585 ms | 864 ms | 8.0 s | 20.4 s | |
| 4 | 21,496 ms | 2,523 ms | 10.2 s | 32.3 s | |
| 4.5, `--ttl 4` | 20,709 ms | 15,270 ms | 11.8 s | 41.0 s | **156 before, none after** |

Without the patch, 40,000 instances and 200,000 keys had a ready p99 of 26 ms and a lag of 0.20 s, as before.
An earlier pair of `failover` runs shared 12 cores with a build and other tests. Both builds lost sessions
there (60 before, 91 after), while the first fleet's health checks went unanswered. I took that for starved
processes, and did not trace it.

## The price is leadership lag

I expected pacing to cost little, since apply is the bottleneck anyway. That was wrong. The old lag was
short because the slower replicas were left behind and new instances stood waiting. Now starts take
their share of every thread, and expiry gets what is left on the slowest.

| At an overload of 4 | Ready p99 | Leadership lag |
|---|---|---|
| No pacing | 21 s | 10 s |
| The pace of the slowest; kept | 2.5 s | 32 s |
| The pace of the median, with its thread full | 19 s | 25 s |
| New clients wait for the expiry (`d6df209`) | 32 s | 19 s |

The median's pace gains little, because the median applies the starts too, and half the replicas shed
their clients. Making new clients wait was worse than no pacing on both counts, also at 2.5 (16 s and 11 s).
Only a cheaper expiry improves both.

## Real machines wanted CPU time

The patch that slept made time on the wall and time at work the same. On 25 replicas with crowded hosts they
were not. Whichever replica its host had just paused reported a huge cost, the leader heeded the worst of the
25, and the clock sat at its floor while apply used a third of a core. `blip` of 100,000:

| The meter | Leadership lag | Ready p99 |
|---|---|---|
| Time on the wall | 5.74 s | 1,360 ms |
| The same, halved unless entries wait (`678869f`) | 6.75 s | 2,097 ms |
| The thread's CPU time, and as much again for each 250 ms that entries wait (`9390ac3`); kept | 2.45 s | 2,490 ms |

Halving gained nothing, presumably because a paused node's entries do wait. CPU time misses a thread that
is short of a core, which the second factor covers. It costs the slowest starts a second, and gives every
leader back three sooner. The local figures above were not taken again with it.

## A sudden expiry outruns any report

The independent check ended a million keys in 0.4 s of the clock, on seven nodes with an eighth of a core
each. All of it was in the log before the first node could say that it was slow. Every node then spent five
seconds applying it, and Go's clients gave up sessions that the store still had.

I first thought of quicker feedback, and worked out that it cannot do: any signal that takes 0.4 s lets in
0.4 s of a full core, which is over 3 s for these nodes. Predicting the cost fails too, since a thread that has
been idle does not know how little of a core it will get. So the leader's own apply now clocks the expiry, as
acknowledgements clock TCP. It looks ahead in the deadlines, and lets only a window of leases and keys be unapplied.

| Build | Runs with every node starved that lost sessions | Why |
|---|---|---|
| `c49f583` | 6 of 6, with 40 to 133 sessions | Writes stalled for up to 5.4 s |
| The runway, paid from the budget (`6044bb4`) | 1 of 4, with 20 | The budget ran out, and nodes stood 2 to 3 s behind |
| And the need doubles for each 250 ms of queue (`b7a5b55`) | 2 of 10, with 20 and 3 | One node fell behind the rest; renewals took two rounds more than writes |
| And stale renewals are redone together (`6c3be44`) | 1 of 3, with 109 | With the budget spent and the queue drained, the rest came at once |
| And the runway is free (`7ee1451`) | 2 of 5, with 23 and 1 | Every node stood 2 s behind. A new bug also kept nodes that report in bursts from being counted |
| That bug fixed, and the window halved to 32,768 | 0 of 6, in [the last check](bugs/testing/early-fault-test.md) | Too few to call it gone |

The runs mix two versions of the test, with and without a kill, so they show causes rather than rates. I had
kept the runway inside the budget so as not to touch the stated bound, and that was the wrong economy: it
failed just when it was needed, and spent the reserve for a node's death. The price is that a slow leader
now slows a mass expiry by itself, until it is 3 s behind. None of this has run on separate machines.

## What failed

- **Pacing by lag** was not built. It needs a standing queue to keep the clock slow, and a start pays for that
  queue 27 times. It would also slow every expiry during a flood of writes.
- **A cost averaged over 50 ms of real time.** At a twentieth of its speed the clock covers under 3 ms in
  that, often with no lease in it, so it kept bolting: ready p99 was 26 s. Over 30 ms of the clock it was 1.6 s.
- **Free holds for any widespread lag of 0.5 s, with a link's queue counted as lag.** With 75 ms added each
  way to the leader's links, a dead 8 s lease lasted 35 s instead of 9. With syncs of 1.2 s it was still there
  after 45 s. Renewals got through in both. So the queue is left out, and it takes 2 s to slow the clock to a quarter.
- **Counting.** The simulator had no bound on late expiry. With one, it found nodes counted twice
  through reports that were 7 s late, and a slow node that passed for most while the others changed source.

## One controller in place of two: it lost

The pace and the runway both slow an expiry, and a review proposed keeping only the runway, on every node. Each
would say how far the clock may go past what it has applied. The leader would wait for a quantile of those for
free, and for the rest from the budget. The commit "Try a window on every node in place of the pace of expiry" is
that, in the stories' simulated time. The window is 110 ms of the clock, which is 32,768 items at 200,000 instances.

| Rule | Eight replicas, 6 to 12 times too slow | The slowest is over 100 ms behind for | Three of six are sick: late by |
|---|---|---|---|
| The pace; kept | All serve; 32 s late | 1.9 s | 3.7 s |
| Wait for half | Some stop serving, and a session is lost; 18 s late | 32 s | 3.6 s |
| Wait for three quarters | Some stop serving; 24 s late | 32 s | 12.8 s |
| Wait for all | All serve; 29 s late | 32 s | 13.1 s |

A window of a quarter that size did not shorten the time behind. It made an expiry that every node could follow
0.19 s late, and waiting for all 131 s late. A window says that a node is at its limit, but not how much the others
have to spare, and that is what tells load from sickness. The pace alone fails the sudden expiry above. So both stay.

Each was later switched off alone. Without the pace, the mass expiry's story and the story of the reserve fail. Without the
runway only its own story does, since the stories have no starved threads; the table of the sudden expiry is its evidence.

## A slow leader, and a blackout

Dead leases outlasted the documented figure by up to 1.6 s under a slow leader. By arithmetic, not by a trace, the
figure was wrong and not the clock: a follower's renewal crosses the slow link four times, not two, so its slack is
2.2 s and not 1.1. And the expiry takes a commit to show. The bound now says both, and a story holds the clock to it.

A new leader stopped the clock for 1 s so that clients could move. After a blackout the clock has stood for the
whole outage, and stock clients give a session up a TTL after its last answer whatever the store does. So a leader
that has not served since it started gives no such second. The 150 ms of slack stay, since P7 rests on them.

## Voters with a sixtieth of a core (0.4/M5, open)

`mass_expiry_on_starved_voters.py` ends 256,000 keys on three voters that share a core with 60 busy loops. Its 20 holders stop, since renewals take up to 10 s.

The runway watches only apply. The client thread has a lower priority, so its share of that core is about 0.5%, and it ran for 88 ms in all, which is some 17 s at that share. With a window of 2,048, apply still got through 113 leases of 1,000 keys while one renewal waited.

| Tried, one run each | Holders that stopped | Slowest renewal |
|---|---|---|
| As shipped | 20 | Not timed |
| A window of 2,048; of 512 | 20; 17 | 10 s; not timed |
| The clock stops during a mass expiry while any node lags, or the leader's front end is 250 ms behind | 20 | Several failed |
| That, and a window of 2,048 | **0** | 1.8 s |

The last row passes, and was not kept. Its stop is free for a single lagging node, which breaks P7's bound. And a window of a sixteenth holds up every healthy mass expiry: a quarter already cost 0.19 s above. Not tried: a window that starts small and doubles while the leader's own front end keeps up.

`voters_too_small_for_the_others_clients.py` did not show in the one run before these changes, so nothing was learnt of it. Its cause is a long line for handshakes, and [an attempt at that was undone](bugs/serving/floods-of-handshakes-and-logins.md#sessions-that-wait-for-a-handshake-04m22). `0.4/J10` and `0.4/J21` were not run again.

# Replacing a leader before the election timeout

> Area: consensus. Status: current. Result: A majority that suspects its leader replaces it before the election timeout.

## The problem

At `d0e4c37` a killed leader cost 0.3 s and a silent one 1 s, however good the network. A leader whose messages were 850 ms late was
replaced after 2.6 to 3.4 s, since its own request to take over crossed the late link. One that ran for 100 ms in every 900 was never
replaced, and a dead lease of 8 s lasted 51 s. And any round trip over 200 ms counted as a bad link.

## Who decides

| Option | Verdict |
|---|---|
| Each follower gives up by itself, sooner | Not built. A follower without a leader ends the streams that require one, so each false alarm on one link would reach clients. And the first to stand is ignored by those who find out a moment later |
| The leader notices its own pauses, and steps down | Built, as one row of the health table. It needs the leader's help, so it is not enough. It also keeps such a node from standing first |
| Followers tell each other what they suspect, and a majority acts | Kept. A lone suspicion costs nothing, and the first pre-vote succeeds |

A late leader's entries keep arriving during the vote. A candidate that drops them falls behind the voters that do not, and is refused. So all
who give up on such a leader drop its messages, for a second at most.

## How long to wait

During a silence nothing tells a starved process from a frozen one: the kernels of both acknowledge packets.

| Option | Verdict |
|---|---|
| A fixed timeout of 300 ms | Not built. Overloaded machines stall for longer than that |
| Ask TCP whether the peer's kernel still answers | Not built. It finds a powerless machine, but not a frozen process |
| A mean and variance of the gaps | Not built. A busy leader's thousands of short gaps would drown the one long one that matters |
| Eight times the worst recent lateness, of the leader's thread, the follower's and the link | Kept. Threads measure their own lateness against their deadlines, which shows starvation long before any gap does |

The floor is 325 ms beyond the usual gap. A path that gets 300 ms longer in one direction is silent for that long, and must cause no election.
A shorter heartbeat would not lower it. The price is that a stall of that length with no warning now causes one election. Its victim is then heard
again, which counts as lateness, so the next leader gets the whole second. An operator who sets `--election-timeout` keeps the fixed wait.

Three stories of a full link began with an instant silence of 400 ms or more. Until it ends, the followers have received exactly what they would from a leader
that had lost power, so no rule that replaces that one within 0.4 s can pass them. Nor can the leader's earlier traffic excuse it: some cases have none, and a leader is
also at its busiest at the peak of a blip. They now require no election with a fixed timeout, none with the defaults after one stall of 150 ms, and at most one otherwise.
A new story fills the queue in two steps. Real links of 20 and 100 Mbit/s, with 3 s and 1 s of buffer, took sudden bursts of 16 MB with no election.

## Distance

An echo is now due a round trip after its probe, where the round trip is that of the last echo, up to 200 ms. After a stall, the last echo of the burst is
fresh, so loss and stutter still count. A minimum over a window was not built: a step up would have counted as late until the window had passed.

## Numbers

Five voters of a debug build shared three or four cores of a busy machine. The figure is the slowest put at a follower, in each run.

| The leader is | All new | One voter of `d0e4c37` | Three of `d0e4c37`, so no majority suspects |
|---|---|---|---|
| Killed | 37, 47, 113 ms | 85 ms | 301 ms |
| Frozen | 337, 340, 342 ms | 398 ms | 1,006 ms |
| Cut off | 336, 346, 360 ms | 403 ms | 1,004 ms |

- The drill's `bad-link` with 600 instances had another leader after 0.35 s, against 2.2 s. Its `stuttering-leader` had one after 0.34 s.
- Beside a stuttering leader or follower without clients, a dead lease of 8 s lasted 8.2 to 8.3 s.
- 8, 32, 64 and 128 busy loops that began at one instant on the leader's only core caused no election. The slowest put took 258 ms, so the margin is not large.
- Nor did four clusters and their fleets on the same four cores, though their starts took up to 45 s.
- Nor did 18 steps between round trips of 0, 24 and 300 ms, with jitter.

## What went wrong

- With every leader's messages 400 ms late, a story reached term 76 in 30 s. Voters backed a new election 200 ms after their vote, before the winner could be heard.
  I had first only lengthened their own back-off, which does not stop them from backing others. They now do neither for 450 ms.
- The stuttering row stepped down in the middle of the leader's poll, which panicked. Until then only the probes' poll could step down.
- In the simulator a path of 300 ms seemed to stop writes for 30 s, in 2 seeds of 200. With the shipped window in place of the seeds' tiny ones it did not.

## Left as it was

A leader that hears nobody still steps down only after 1 s, and is replaced 0.4 s later. Its followers could notice the missing echoes sooner. But a flood that
fills its inbound link looks the same, and shows no lateness beforehand.

After a power cut with one voter dark, the survey waits 0.3 s for it. The dark voter no longer gets a turn to stand, which saves up to 50 ms. With 300 of etcd's clients, one dark voter cost 0.4 s of ready p99 and of lag. The 0.3 s stay,
since a late voter may be the one witness of a second old disk.

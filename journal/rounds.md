# Pacing rounds, and driving raft-rs

> Area: consensus. Status: current. Result: An idle node sends at once, and a busy one gathers its rounds.

## The problem

The leader's consensus thread shares three cores with 8,000 clients. Its profile is mostly kernel: wake-ups and small socket writes. So its cost is the number of messages, and that follows the number of rounds.

## The experiment

Five nodes in one process, on loopback and a real disk, below the front end. Poisson arrivals spread over the nodes at about a blip's rates: 10,000 one-put batches and 4,000 reads a second, for 6 s. The machine was shared and heavily loaded, so only compare rows; the same setting gave 45% and about 70% in two sittings. The options were switches in a scratch build, and only the first version (`1fc2d4a`) and the last (`e33dacd`) are commits.

| Option | Entries/s | Leader's thread | Followers' | Write p50 | Read p50 |
|---|---|---|---|---|---|
| No pacing, one run | 5,187 | 91% | 42% | 1.7 ms | 0.6 ms |
| First version: 1 ms gap if a round is unfinished or served 4; three runs | 930 | 66–74% | 31–35% | 2.3–2.7 ms | 0.4–0.5 ms |
| Last version; three runs, alternating with the row above | 910 | 44–53% | 21–27% | 3.1–3.2 ms | 1.0–1.2 ms |
| 1 ms gap from 2 served, one run | 894 | 39% | 21% | 3.0 ms | 1.5 ms |
| 2 ms gap from 3 served, one run | 452 | 35% | 19% | 5.3 ms | 3.0 ms |

One client alone is never paced: 1.0–1.4 ms a put and 0.1–0.4 ms a read in every row.

I had guessed that writes were the cost. They are paced by their own sync. Reads finish in a few hundred microseconds, so their rounds rarely overlapped and ran unpaced. The last version starts pacing at three, sends a read's heartbeats only to the two followers who answered first last time, and lets the next append carry news of a commit. It buys a third of the thread for 0.7 ms. Pacing from two is cheaper still, but would hold two closed-loop clients to one round a millisecond.

Not built: confirming reads by the commit of the next entry. It needs no heartbeats at all, but puts a sync in every read's path, and time to ready is the number that matters.

## Taking some of it back

In a full blip a put took 3.3 ms, against 1.3 on a lightly loaded cluster, and an instance makes five
in a row. It waited for the follower's gap, then the leader's, and then for the next append to carry
the commit. Only the leader's gap saves syncs. The other two save packets.

| One blip of 40,000 each | Put p50 | Ready p50 | All nodes | Leader |
|---|---|---|---|---|
| Three waits | 3.3 ms | 20.7 ms | 7.4 cores | 1.64 |
| Commits announced at once, forwards after 0.25 ms (shipped with 0.3, `d3dd256`) | 1.9 ms | 13.2 ms | 7.9 cores | 1.77 |

Replicas keep the longer gap, since they may be many.

Rounds are also why the target of a fifth of etcd's CPU is missed. At 4,000 instances consensus, the log
and apply take 1.5 cores over five nodes, which is the whole allowance. Meeting it would mean spacing
rounds several milliseconds apart on a nearly idle cluster, and every user would feel that.

## Toward one sync and one round trip

`cargo bench -p tidewater-node --bench rounds` gives five nodes the commits and reads of a blip of 40,000, with no
front end. Its cores are mostly idle, so each wake-up costs more than in a real blip: compare rows only.

**What a round cost.** Counted with `perf` over all five nodes, for each millisecond, in which there were 0.9 entries:

| Thread | System calls | Sleeps | Cores |
|---|---|---|---|
| Consensus | 25 sends, 24 reads, 25 polls, 11 wake-ups of the other two | 20 | 1.9 |
| Log | 4.5 syncs, 9 writes, 3.5 wake-ups, 4 waits | 14.5 | 0.5 |
| Apply | 18 readings of its CPU clock, 9 waits and wake-ups | 6 | 0.4 |

No read comes back empty. Half of consensus is sleeping and waking, and a quarter is TCP. The allocator's own entry point
is under 1%, so allocations were left alone. The cost is the number of messages and syncs.

**The floor.** A follower's write passes ten hand-offs: front end, consensus, the leader, a follower, its log, its
consensus, the leader, the origin, apply, front end. An entry takes 0.72 ms from leaving the leader to its commit, of which
the sync is 0.3. I estimate 0.3 ms for the rest, so a write that never waited would take about 1.0 ms. One that arrives at
a random moment also waits half a sync, since a disk does one at a time: about 1.2 ms. It took 1.64.

**Each change.** The switches are the commit "Try switches for the gaps of rounds". Medians of three runs, taken in turn on
a quiet machine; the runs of a row differ by up to a tenth. A start is five writes and two reads.

| Rounds of writes | Entries/s | Put p50, ms | Start p50; p99, ms | Cores |
|---|---|---|---|---|
| As before: 1 ms apart, forwards 0.3 ms apart | 930 | 1.64 | 9.8; 13.1 | 2.86 |
| With spares | 930 | 1.64 | 9.8; 13.5 | 2.54 |
| Each as the last commits | 1,370 | 1.57 | 8.9; 11.8 | 3.35 |
| That, with spares | 1,350 | 1.56 | 9.1; 12.6 | 2.85 |
| That, with forwards at once and no spares | 1,410 | 1.41 | 8.2; 10.9 | 3.27 |
| **All three; kept, with a least gap of 0.6 ms** | 1,330 | 1.46 | 8.6; 11.1 | 2.84 |
| Each as the last commits, forwards 1 ms apart | 1,310 | 1.96 | 11.7; 14.9 | 3.21 |
| 0.5 ms apart, with spares | 1,790 | 1.39 | 8.4; 12.3 | 3.43 |
| No pacing at all, of reads either | 5,160 | 1.36 | 8.3; 11.9 | 4.76 |

So spares save 0.3 to 0.5 of a core, and I spent it on latency, since time to ready is the number that matters. The
second row is the other choice. I had expected the gap between forwards to save CPU. It saved none, because its timer woke
the thread instead, and the runtime rounds timers up to a millisecond. Starting reads as the last round ends took their p99
from 1.7 to 1.1 ms at no cost that showed, so they share the rule.

| Tried or counted | Verdict |
|---|---|
| `O_DIRECT` and `O_DSYNC` for the log | 98 µs of CPU for a sync against 105, and 287 µs of waiting against 302. Not worth a second way of writing |
| Spares for lone writes too | Dropped. It saves little, and a lone write does better with the quickest three disks of five |
| Replicas that gather their syncs | Dropped. A replica's log is the evidence of a lost write, and a story of that failed |
| A follower asks a majority itself to confirm a read | Not built. One round trip for two, but by count 20 messages a millisecond for 12 |
| Forwards that ride on acknowledgements | Not built. By count it saves 1.5 sends of 24, and a follower that is late misses the entry |
| Syncing or applying on the consensus thread | Not built. It saves a hand-off each, but a slow disk or reader would then stop heartbeats |

A write that just misses a lone one now gets an entry at once ([raw.md](raw.md) says why that matters). In one run each on a crowded
machine, 1,000 clients handed a lock over 516 times a second with it and 343 without. In three pairs of the drill on a machine with
five times more work than cores, all four changes together showed no difference. They have not been timed in a full blip on a quiet one.

None of this helps where a commit takes over 1.5 ms. There nobody is spare, and entries are 1.5 ms apart instead of 1.
On separate machines the packets and the consensus threads' CPU did not change.

## Longer gaps on a slow network

On separate machines an idle fleet's voter still moved a third of the packets of a busy one, so I expected
rounds spaced by half the measured round trip (`d13807c`) to free much of a full link. In `blip` with 40,000
instances on the voters, alternating:

| | Ready p50 | Ready p99 | Put p50 |
|---|---|---|---|
| 1 ms | 352, 371, 344 ms | 1,049, 1,196, 831 ms | 37, 37, 35 ms |
| Up to 5 ms | 414, 383, 342 ms | 1,114, 1,376, 774 ms | 43, 40, 37 ms |

The packets fell by about 3%. Each shard has only a few rounds out, so when trips are slow its rounds are already
rare. It was removed. [A later design](rounds-by-the-trip.md) also paces forwards, reads and notices of commits.

## What raft-rs does that had to be worked around

- It answers every heartbeat reply with an append, and widens a full window by one message. With a thousand read rounds a second, that doubles the messages and defeats flow control. My first fix allowed this once per periodic heartbeat, which is still 10 MB/s for ever to a link that may carry less. The check is now an empty append.
- Its window counts messages. The core sets that count from the bytes in flight.
- Its `Ready` cycle hands out entries only once they are synced locally. A committed entry is durable on a majority, so the core drives `Raft` directly and applies at once. A leader with a stalled disk then keeps serving until it has handed over: in the scenario no write takes 50 ms.
- It counts a late pre-vote for an earlier term.

## Elections

With timeouts drawn from 1 to 2 s, the first of four followers stands after 1.5 s in one failover of sixteen, before any split vote. That is arithmetic; I did not build it. Voters take turns instead, 50 ms apart, starting after the dead leader. On a simulated 1 ms network writes resume in under 1.1 s, and under 0.4 s when the leader's connections reset. Trusting a reset is safe because a pre-vote still needs a majority that has lost the leader too.

# A blip with two voters cut off

## The problem

Five voters of 4 cores, mutual TLS, the drill's `blip` of 40,000, and two voters cut off at the peak of the expiry.
The three that were left lost 687 live sessions, and 1,283 instances never got ready. That broke P8. The release lost
none in the same test, though 471 never got ready.

It looked like one loop: a shard's lag passes the clients' 1 s of patience, running clients leave, and their
handshakes add lag. The loop was real. Four things fed it, and one was not in the overload design. They are
mended, but **the test does not pass yet**.

## Causes

**1. Shards scanned history that was not yet indexed.** A resumed watch reads recent history on its shard, which is
cheap because all but a chunk or two is indexed. One thread both indexes and merges segments, and it indexed only
between the parts of a merge. With no core to spare, that was seconds, and the expiry had just added 100,000 changes.
Each watch scanned them all. One shard's passes took 0.9, 5.4 and 7.0 s in a row. A profile of another run had
`tail::scan` at 13% of the machine on the node that was merging. Now a read that would scan over 2,048 such changes
goes to the workers, like any other catch-up, and a merge indexes after every page.

**2. Clients that were sent away came back too fast.** Their times were 5 ms apart on each shard, so 800 a second on a
node, which could start about 300. The leader refused 700 to 1,000 a second, each after a handshake, and for 8 s the
cluster started almost nobody. In the model, 5 ms leaves 30% never ready, and 10 to 40 ms all finish. It is 20 ms.
The last clients then wait up to 20 s beside idle nodes. A longest wait of 12 s was tried and taken back: both real
runs with it collapsed, and none of the three before.

**3. Work that nothing bounded stood ahead of health checks.** Events that left with a renewal took no turn, and on a
node with a hold of 3 s nearly all leave so. They now use the pass's turns. A health check waited for three passes,
and is now answered in the one that reads it. Both come from reading the trace: the model's events are too cheap to
show a gain, and neither was timed apart.

**4. A moving session had no time to spare.** A client that tries both dead voters reaches a live one 9.2 s after its
last renewal, and its lease lasted about 10.2 s. Nothing tells its handshake from a new client's, and those got four
turns in a pass however long their line. A line that is 0.5 s late now gets up to 16. And when several nodes fall
silent the lease clock stops for its whole budget of 3 s, not for 2. The bound on late expiry is the same, but nothing
is left for a node that lags in the next few seconds.

| Handshake turns in a long pass | Sessions lost in the model, cut at 22 s, four seeds | The Go fleet's blip |
|---|---|---|
| 4 | 44, 121, 243, 14 | 5.0 s |
| 16, always | Not run | 6.8 s |
| 16, after 1 s | 2, 0, 139, 6 | |
| **16, after 0.5 s** | 0, 0, 5, 1 | 5.0 s |
| 32, after 0.5 s | 2, 0, 0, 1; events over 4 s old | |
| 64, always | In a harder setting, 5,379 | 6.1 s |

Holding back events or admissions as well changed nothing.

## Real runs

Single runs. All but the first two are built without whole-program optimisation.

| Build | Sessions lost | Never ready | Worst shard lag | Health checks unanswered | Ready p99 |
|---|---|---|---|---|---|
| Release | 0 | 471 | | 3,405 | 43 s |
| Before | 687 | 1,283 | 1.8 s | 20,552 | 56 s |
| Cause 3, and returns 15 ms apart | 8 | 0 | 7.0 s | 4,026 | 37 s |
| And more handshakes, and 20 ms | 94 | 990 | 0.6 s | 3,367 | 45 s |
| And cause 1 | 77 | 0 | 0.3 s | 3,359 | 29 s |
| And waits of 12 s at most, and a stop of 3 s; another two voters cut | No report | About 5,000 | 1.2 s | No report | Collapsed |
| The same build, with the usual two cut | No report | About 8,000 | 1.0 s | No report | Collapsed |

About 3,400 checks go to the two dead voters. What ships is the last build with waits of 20 s again, and has had no
real run.

With that last build, the Go fleet's blip had a p99 of 3.8 s and no call timed out. Earlier builds had 2.3 and 2.9 s with
whole-program optimisation. In its first fleet 2,226 calls timed out, all on one client machine that was over 90% busy.

## Wrong guesses

I took a lag of 1.3 s for many small tasks, though it rose by a second in a second, which means one pass. The model has
no history, so it could not have shown cause 1. Only a run with the other causes eased made it stand out.

## What is left

- **It can still collapse.** The first of those two runs was healthy until 34,000 instances were running, 15,000 of them on the
  leader, whose host withheld 0.6 to 0.7 of a core. That node's passes grew to a second with its window at the floor,
  its clients left, and their moves overran the other two. Its oldest event was 26 s old, since 64 turns in such
  passes cannot serve the line. The node had gone on admitting for 12 s while events were already late, so the next
  thing to try is to count events that are older than the hold as a queue, which would close the window. The second
  went the same way from 13,000 on a node. These runs cannot say whether the build or the hosts made the difference.
- In the model, a cut at 22 to 25 s, when the two hold most of their clients, still loses a few sessions in 10,000,
  and hundreds on slower cores. The scenario cuts at 20 s. No real run cut that late.
- In a flood of handshakes, a real client that is passed over still waits out the limit of 10 s.

# A blip with two voters cut off

> Area: performance. Status: current. Result: Traces a blip of 40,000 on the three voters that are left.

## The problem

Five voters of 4 cores, mutual TLS, the drill's `blip` of 40,000, and two voters cut off at the peak of the expiry.
The three that were left lost 687 live sessions, and 1,283 instances never got ready. That broke P8. The release lost
none in the same test, though 471 never got ready.

It looked like one loop: a shard's lag passes the clients' 1 s of patience, running clients leave, and their
handshakes add lag. The loop was real. Four things fed it, and one was not in the overload design. Mending
them was not enough: [the root](#the-root) lay under them all.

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

About 3,400 checks go to the two dead voters. The last build, with waits of 20 s again, is run 31 below.

With that last build, the Go fleet's blip had a p99 of 3.8 s and no call timed out. Earlier builds had 2.3 and 2.9 s with
whole-program optimisation. In its first fleet 2,226 calls timed out, all on one client machine that was over 90% busy.

## Wrong guesses

I took a lag of 1.3 s for many small tasks, though it rose by a second in a second, which means one pass. The model has
no history, so it could not have shown cause 1. Only a run with the other causes eased made it stand out.

## The root

Run 31 of [go-fleet.md](go-fleet.md) lost no session, but 16,256 views were incomplete. I expected a starved line of events. The
trace shows something else: three collapses in a row, one on each node, and the drill stopped waiting while its clients were
still moving. Each began with a shard about 100 ms late. Within two seconds the node received twice the packets and sent a tenth
of the events, with its window at the floor. A later run counted 200 health checks a second before such a fall, and 12,000 in it.

**A renewal crossed the shard's one queue five times,** so a pass of 100 ms made it 500 ms late. The drill's client, like ours, then
repeats it and checks health, twice a second instead of one renewal in 2.7 s. That is some eight times the load, which keeps the
pass long with no new client at all. Closing the window could not end it. Only the clients' leaving did.

**And the scheduler made passes long.** It gave more turns to a longer line and a longer pass, up to 64 admissions, 64 deliveries and
16 handshakes. But the next pass follows at once, so more turns get nothing more done. A pass lasts as long as its turns, divided by
the part of the time that running clients leave. The release gave one admission and about three deliveries, and that is why it held.
The table of handshake turns above measured their *share* of a pass, and I had read it as their number.

| Build | Sessions lost | Views incomplete | Never ready | Health checks unanswered | Renewal p99 | Delivery p99 | Collapses |
|---|---|---|---|---|---|---|---|
| Release | 0 | 0 | 471 | 3,405 | 0.29 s | 7.2 s | 0 |
| Run 31 | 0 | 16,256 | 111 | 23,426 | 2.6 s | 9.8 s | 3 |
| Few turns in every pass | 0 | 0 | 332 | 9,848 | 2.5 s | 8.3 s | 1 |
| And sockets read in a line; clients asked back at the pace of admission | 0 | 0 | 1,167 | 3,453 | 0.48 s | 3.2 s | 0 |

These are single runs, and the last two are from another sitting than the first two. Later in that sitting, none lost a session or a view:

| Build | Never ready | All ready | Ready p99 | Renewal p99 | Refusals |
|---|---|---|---|---|---|
| Release | 1,654 | | 53 s | 0.38 s | 71,280 |
| With HTTP/2 framing of our own and new rounds; straight after another run | 1,085 | | 41 s | 0.49 s | 25,678 |
| **And three admissions in a pass; on fresh data** | 0 | 52.8 s | 27 s | 0.34 s | 14,357 |
| And most refused clients keep their connections, for waits of 8 s at most; on fresh data | 0 | 52.8 s | 28 s | 0.35 s | 10,391 |

The third passed every check, and ships. It was also quicker before the cut, so the fresh data may explain more than the admissions do.
The fourth gained 3 to 7 s in the model and nothing here, and shorter waits would send our Rust client round the nodes faster. It is the
commit "Hang up on refused clients only as fast as a shard admits", and its revert.

| For reading in a line | Verdict |
|---|---|
| Let tokio take few events from the kernel at a time | Not built. Tasks that yield, such as catch-ups, would come round for every few sockets and starve them, and no timer would see the backlog |
| Give starting connections a lower priority | Not built. In a collapse nearly all the load is from running ones |
| **A line in front of each read, 32 at a time, with at least an eighth of the time** | Kept |

Sending clients away from a crowded *shard* was tried too. On cores that other programs took in bursts, nodes then stood idle for
25 s while their clients waited for their times. It was taken out.

The model never showed this collapse, for a reason that is now plain: its renewal waits for the shard twice, which is nearly what
the line gives. So no scenario guards the line. Two unit tests do.

## What is left

- The margin is 7 s, and a slower sitting can miss it. After the peak the three start about half as many as they could, since a node that
  sent clients away is idle while they wait or dial the dead voters.
- In the model, a cut at 20 s loses 1 to 4 sessions of 10,000 with 5 seeds of 32; with one admission in a pass, 2 to 6 with 2 seeds. It
  assumes that the lease clock stops for only 2 s. No real run cut that late.
- A node never stops admitting. A fleet whose renewals alone fill it would still lose sessions.

## Sessions lost again

`e20683b` lost 44 and 34 live sessions, and `63e81c5` lost 7. `1121c85` lost none, before those runs and after them, on the same machines
([runs](go-fleet.md#a-second-sitting-on-separate-machines)). The commits between were not bisected.

The drill's client tries endpoints in order, so all who leave the two dead voters land on the first live one. The lost clients learnt of it 11.3 s after their last
renewal: they tried both dead voters, and then a dial of 2.5 s timed out at that one. The lease clock had given its full stop of 3 s. The line of handshakes there had
reached a wait of 1 s, past which the newest goes first, and they were passed over.

| Change | In the model's flood from countless hosts | Verdict |
|---|---|---|
| Twice the turns when late, and twice the patience | Ready p50 586 ms, p99 23 s | Failed that scenario |
| Twice the turns whenever the line is late | Ready p50 443 ms | Failed it too |
| **Twice the turns while the oldest has waited from an eighth of the patience to all of it** | Passes | Ships, as `75ea3aa` |

| Build | Longest line at the first live voter, in each run | Sessions lost |
|---|---|---|
| `1121c85` | 110, 228 | 0, 0 |
| `e20683b`, `63e81c5` | 710, 354, 462 | 44, 34, 7 |
| `75ea3aa`, on the same machines | 66, 221, 95 | 0, 0, 0 |
| `75ea3aa`, on two other sets, where the earlier builds were not tried | 318, 240 | 0, 0 |

Why the builds after `1121c85` had longer lines is not known. My guess was a change to the lease clock, and the full stop speaks against it. The margin is thin: a line of 318 lost
nobody, and one of 354 lost 34.

# Which overload mechanisms earn their place

> Area: overload. Status: superseded. Result: Took each overload mechanism out in the storm model, to find those that a scenario needs.

The narrow constant is now `crowded_link`, and [One window](one-window.md) says why.

Each mechanism of the release was added for one failed run, and few were ever taken out again to see. A run on separate machines takes minutes, and two differ by a factor of two. `crates/storm` plays the shipping policies in simulated time, at about half a second a storm.

The other option was to give `crates/sim` costs. It runs the real store for three sessions at 65 ms a seed, and cannot carry 10,000. So the two are separate, and the storm runs no store.

## Does the model deserve belief?

Costs of CPU and bytes are from a profile of the release. Three figures were **fitted** to the first three rows: the link's capacity, the wait for the network's thread, and the time that a shard is kept off its core. The model plays a quarter of the fleet on a quarter of each node, so its counts are multiplied by four here. "Release" is a rewrite of its entrance and pause, with today's deliveries.

| Ready p99 | Real | Model |
|---|---|---|
| Release, 40,000 Go clients with two endpoints (fitted) | 21, 25, 33, 38 s; 17,000 to 92,000 calls timed out | 25 to 29 s; about 32,000 |
| Release, one connection (fitted) | 2.3, 4.1, 6.0 s | 5.4 to 6.6 s |
| The window and held greeting, the same Go fleet (fitted) | 4.2 to 6.3 s; 0 to 273 timed out | 4.4 to 6.8 s; 0 to 800 |
| Release, quiet machines | 20 to 32 ms, on one host | 24 ms |
| Release, commits of 130 ms | Does not admit its fleet | 57% not ready after 100 s |
| Release, 18,000 with five endpoints | 4.1 s; 15 s once | **19 s** |
| Wide windows, `crowded` at 50 ms and a hold of 1 s | 13 s, one run | **3.6 s** |

The last two are misses. The model is too hard on five endpoints, and it does not know what made wide windows slow on real machines, where hundreds started at once on each node. So it **flatters wide windows**, and its advice to widen one needs a real run.

The first model had only queues, and the release did not collapse in it: 5.3 s. The real link is not full in that run. Its delay comes from threads that compete for cores, and stays near 10 ms however few clients are let in. A pause that follows the delay therefore never ends.

Of the failures in `full-network.md` and `admission.md`, it shows sessions lost in a burst without admission, and a blip that does not finish without a growing hold. The others were not tried.

## One mechanism out at a time

Each ran against all 18 scenarios, with one seed. The first figure is with the mechanism.

| Without | Fails | How |
|---|---|---|
| The window | 4 | A node dies in a burst: 0 → 347 sessions lost. Renewal p99 on a full link 0.6 → 5.1 s |
| The held greeting | 3 | Slow node: ready p99 1.1 → 15 s. Lagging node: 1.1 → 27 s |
| The limit on a held greeting | 1 | A client's only node restarts: 0 → 12 sessions lost |
| Sending away | 1 | A dead node's clients resume in 3.2 → 14 s |
| The usual hold | 1 | Quiet blip: ready p99 20 → 150 ms |
| A hold that grows | 7 | Blip: ready p99 5.3 → 59 s |
| Early deliveries | 1 | Blip: a monitor's events 0.26 → 3.0 s |
| The line for few watches | 1 | The same |
| More turns in a long pass | 1 | Full cores: a monitor's events 0.10 → 0.88 s |
| Patience | 2 | As for sending away. In a handshake flood all are ready in 20 → 42 s |
| Apply's delay as a signal | 1 | Lagging node: ready p99 1.1 → 4.0 s |
| Spaced teardown | 2 | Quiet blip: ready p99 20 → 212 ms |
| The cluster's budget of credit | 1 | Flood through replicas: renewal p99 0.43 → 1.1 s |
| A credit window that shrinks | 1 | The same: 0.43 → 0.72 s |
| Begun instances first | **none** | Kept: a fault test on a full link needs moved sessions to go first |
| The limit on a start | **none** | Kept for a window that cannot grow, but 100 clients that never pause did not show the need |
| A window below the usual | **none** | |
| The lower hold for CPU | **none** | |
| Events on renewals | **none** | One earlier run of the blip went from 5.4 to 8.2 s |
| Few turns in a pass | **none** | The model has no real task queue, so it may not be able to tell |

Those six were candidates for deletion, and the next section tries them again. The window's growth, the late greeting by itself and newest-first by itself cannot be switched off through `Tuning`, and were not tried. Bounds that no target gives were set after seeing the shipping figures, mostly at 1.4 to 2 times them.

## The six that no scenario needed

Each was built for a load that the 18 did not have. So I wrote that load, to delete the mechanism if it still made no difference. All six stay.

| Without | Load | How it fails |
|---|---|---|
| Begun instances first | Two nodes cut off late in a blip | 0 → 1,873 sessions lost |
| The limit on a start | 200 clients that never pause, on hosts whose delay keeps the window small | 0 → 55 of 400 never ready |
| A window below the usual | A burst on a tenth of the link | Renewal p99 0.7 → 1.7 s |
| The lower hold for CPU | A running fleet on cores that are often taken | Oldest event 1.1 → 2.6 s |
| Events on renewals | A link that barely carries the fleet | Ready p99 2.4 → 8.8 s. With a tenth more instances, 0 → 2,842 sessions lost |
| Few turns in a pass | 4,000 watchers of one key on a shard | Renewal p99 21 → 124 ms |

The bounds of the last four were set between the two figures, after seeing them. The first row takes out both things that a begun instance gets: its own line, and never being sent away. **The line alone showed no steady gain** in some twenty settings, because sending away keeps the other line short. It rests on `TestFullLinkAdmitsInOrderAndLosesNothing`, which requires that order.

## Half and double

All 20 constants, each way, against all 18 scenarios. One fails, and one is on the edge:

| Change | Result | Why it stays |
|---|---|---|
| `crowded` at 10 ms | Four fail, and the blip never finishes | These hosts delay by 10 ms however little they admit. At 40 ms the blip takes 3.4 s against 5.0, but both later scenarios with two nodes cut off fail, one with 31 sessions lost. So it is narrow both ways, and stays at 20 ms. 40 ms has had no real run |
| `longest_greeting` at 3.6 s | Passes, but lost 80 sessions in a nearly equal run | It must exceed a start, since 0.75 s let a lagging node back into rotation, and leave a session time to renew. Those are about a factor of four apart |

## What it found

- **A runaway on a full link.** Once the link's queue passed `quiet`, a starting client passed for finished, and admission could not fall below 80 a second on a shard. Counting the queue took renewal p99 in bursts from 1.1–2.3 s to 0.5–0.7 s.
- **A greeting held for 3 s** left a moving session 1 s to spare, and six small changes each lost 4 to 196. It is 1.8 s.
- **Teardown within one `patience`** bunched a dead fleet's connections. With that halved, the quiet blip's p99 was 160 ms. It has four.
- **Not mended:** in a handshake flood at 1.5 times a shard's capacity, a real client that is passed over waits out the 10 s limit, so ready p99 is 11 s. And a node that starts to lag stays in rotation for some tenths of a second, which gave a p99 of 2.8 s when the fleet began at that moment. The scenario has it lag for 3 s first.

## With short passes

[two-cut-off.md](two-cut-off.md#the-root) says why a pass now has few turns however long the lines are. The model also gained events
on single keys, 2.5 a second for each connection. It had none, though they cut most holds short.

| Change, by itself | In the model |
|---|---|
| Few turns | Burst on full cores: all ready 8.2 → 7.4 s, renewal p99 42 → 9 ms. 4,000 watchers on a shard: ready p99 0.68 → 0.06 s |
| Six handshakes in a pass, only once the line is 0.5 s late | Two nodes cut off late: sessions lost with 2 of 6 seeds |
| The same, and a late line closes the window | With 2 of 8; and a flood of handshakes takes ready p50 to 11 s |
| **Six from the start** | With none of 8 |
| Addresses take turns | A flood from four hosts: ready p99 11 → 0.25 s. From countless hosts it stays 11 s |
| Clients are asked back at the pace of admission | Burst on a full link: 23.3 → 22.6 s. No change with two cut off |

Four things went: turns by the length of the line, two rules for more handshakes, and the longer hold while clients wait. A shard's
delay no longer moves the hold either, since short passes hide it. How busy the shard is does.

**Greeting by address hash lost.** A busy node put a handshake off for each node that ranked before it for that address
(the commit "Try taking handshakes first on the node that an address hashes to", and its revert).

| Put off, for each rank | Blip: ready p99 | Five endpoints | Late store: all ready | Two cut off late: sessions lost |
|---|---|---|---|---|
| Not at all | 5.1 s | 1.46 s | 31.7 s | 0 |
| 100 ms | 4.7 s | 1.49 s | 31.9 s | 1 |
| 450 ms | 5.7 s | 1.37 s | 32.1 s | 6 |

Every handshake is still made, and one that may bring a session can wait 2 s at most, in a storm of 30.

**Three constants have less room than a factor of two:** `crowded` halved and `longest_greeting` doubled as above, the second now
with 10 sessions lost, and `handshake_turns` halved, with 65. Eight handshakes have that room, but take ready p50 in the wide flood
from 0.23 to 0.30 s. `handshake_turns` has had that room since [moving sessions keep their places](bugs/serving/moving-sessions-passed-over.md), and the other two must now pass at nine tenths and at one and a half times.
The memory of a path's baseline and the figures of `freshness.rs` are not varied. The model has no path that
changes, and the slack's limits are part of the stated guarantee.

# A leader stays on a slow uplink with a short queue (partly open)

> Area: consensus. Status: current. Result: The followers do send that traffic, in small amounts (`health/inflow.rs`).

**Found by** a script that shapes the leader's link between real nodes (0.4/core6-5). 0.4.0 has it too.

**How it shows.** The uplink falls to 1 or 10 Mbit/s, with a queue of 20 to 200 ms. Puts fall from over 100 a second to under 15, the followers stop serving, and live sessions can expire. With a queue of 2 s the lead moves within 5 s.

**Cause.** Probes have a connection of their own, and a short queue keeps them prompt. Entries keep trickling, so no follower is blocked and nothing stands still.

**Tried, and failed.** A follower also counted as blocked if commits took a second, it lacked entries, the disks seemed four times faster than that, and the leader sent far less than 100 Mbit/s.

- At 1 Mbit/s the lead moved after 3.3 s. At 10 Mbit/s it still stayed.
- Seven stories failed, in which all links or all disks are slow and no election may follow.

The leader sees the same whether its own link is slow or every link is, since followers send each other only probes. Telling those apart would take bulk traffic between followers, just when links may be full.

**Fix.** The followers do send that traffic, in small amounts (`health/inflow.rs`).

1. The leader's probes name its last entry. A follower with a prompt disk that lacks some entry 0.3 s after hearing of it, for 2 s on end, has a full link. It measures the rate at which entries come.
2. If that is under 1 MiB a second, it sends each other follower a quarter of a second's worth of padding, and at least 64 KiB. It reports how fast that reached a majority.
3. The leader counts it as blocked if that is four times all that it sends itself, and it sends under 25 Mbit/s. The rule for lost packets does the rest, with its limit of once in 30 s.

| Real nodes, with 32 writers of 20 KB | Before | Now |
|---|---|---|
| The leader at 1 Mbit/s, with a queue of 50 ms | It stays | It moves in 3.7 s, and 131 puts a second follow |
| At 10 Mbit/s, with 50 and 20 ms | It stays | In 5.0 and 7.0 s |
| Three voters, at 1 Mbit/s with 200 ms | | In 4.6 s |
| Every node at 1 or 10 Mbit/s | No election | No election |
| Every node at 1 Mbit/s with bursts of 128 KB, on two crowded cores | 4 elections | 3 elections |

Each is one run. A first version judged a link full by how often a message was reported half received. It passed the stories, and moved no leader of five real nodes: bytes come in bursts, and small entries come whole.

**Cost.** Three new fields, which 0.4.0 ignores. While entries are late, each follower sends each other up to 256 KiB, after 2 s, and then at gaps that double from 10 to 160 s.
If every link is that slow, but lets the whole padding pass as a burst, the lead can move needlessly once in 30 s.

**What is left.** The padding's time includes round trips, so followers that are far apart cannot show that they are faster. At 10 Mbit/s it must pass in about 30 ms. An uplink of over 25 Mbit/s is taken for sound, and most followers must run this build.

**Tests.** `stories/slow_uplinks.rs`. `a_leader_whose_uplink_alone_is_slow_gives_way_once` fails without the fix, and `…_to_followers_that_are_far_apart` is expected to fail.

## The fix moves the lead between equally slow links (0.4/fix17-4, open)

**Found by** a tester of the fix. Three voters each had 8 Mbit/s with bursts of 128 KiB, and writes filled the leader's link. One or two elections followed in 7 of 9 runs of 45 to 100 s, against 0 of 9 before the fix and 0 of 1 with 0.4.0. Bursts of 4 or 32 KiB, or a lighter load, brought none. At 2 Mbit/s, and now and then with five voters, the build before elects too.

The likely cause is the cost above: an idle follower's bucket passes all 64 KiB of padding at once. No fix was tried. `tests/known-bugs/load/equal_slow_links_move_the_lead.py` shows it.

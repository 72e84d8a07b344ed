# A fleet that filled the voters' links lost its sessions

> Area: overload. Status: current. Result: The discount for level delay is gone, and lost packets shrink the window.

**Found by** the load check of 0.4.0, as `0.4/load-9`. `0.4/load-8` went with it, and it is half of `0.4/load-1`.

**How it showed.** 2,000 of etcd's Go clients started over 10 s on three voters with links of 3 MB/s and queues of 200 kB.
Up to 1,965 gave their sessions up, and hundreds were never ready. 0.3.0 lost at most 2.

**Cause.** Four things.

1. A delay that stayed level was [discounted as a longer path](../../longer-paths.md) unless it then rose. A full queue cannot rise: it drops packets.
   The full link's fault tests failed in just this way, and their delay had been made to surge until they passed.
2. The window never fell below 8 on each shard, however many packets were lost.
3. A client that waited for a lost packet passed for finished, so losses freed places.
4. A shard behind a full link is idle. Whenever the queue drained for a moment, it lent up to a hundred places.

**Fix.** The discount is gone. While a queue has stood in the last 2 s, a shard lends no places, and asks the kernel about each starting client
at each tick. One with an overdue packet keeps its place. Over 5% of repeats lower a ceiling on the window, down to 1 (`crates/flow/src/starts/losses.rs`).

| Build | Sessions lost, one shard a node | Four shards |
|---|---|---|
| 0.4.0 | 286 | Not run |
| Without the discount | 55 | 1,938, and 245 never ready |
| With the ceiling and the overdue packets too | 19; 0 | 0 |
| With no lending, and a slow rise after an overflow | 0 in four runs | 0 in two runs |

These are runs on four cores of a busy machine. In the last row the fleet was up in 43 to 57 s. Later runs of the scripts gave their founders `--initial-cluster-state new`, which a network now needs.

The fleet of `0.4/load-8` lost 3,089 sessions on 0.4.0, and none in three runs now. In one of those, beside other load on its cores, 1 instance of 3,000 was never ready. That was not traced.

**What failed.** Removing the discount alone, as above: the script has one shard a node, which hid most of the second cause. A ceiling that fell
at full speed at any loss over 5% was ratcheted down by short bursts, and took up to 90 s in the storm model for 40 s of traffic. It now falls in proportion to the
excess, and takes 47 s, though the model's losses were made gradual in the same step.

**Not built.** Counting the whole machine's repeats: after a power cut those are mostly to the dead fleet. Keeping the discount while nothing is
lost: it would let a queue stand until it overflowed.

**Cost.** cliff-3 is as in 0.3.0 again. A path that grows passes for a queue for a minute or two, and jitter for as long as it lasts. In the storm model, paths that get 40 ms longer
just before a blip of 1,500 give a ready p99 of 32 s against 0.6 s, and events 2.7 s late. No session is lost. `TestPathThatGetsLongerIsNotThrottled` and `paths_that_get_longer_slow_no_start_and_no_event` keep the old bounds, and are expected to fail.

**What is left.** Each shard still starts one client at a time, so very many shards on a very narrow link can overfill it. A node that loses
over 5% of its packets for another reason, beside a queue, starts clients that slowly too. A lone node sees no queue.

**Tests.** The three older `TestFullLink` tests, whose delay is level again, and `TestFullLinkThatLosesPacketsStartsOneClientAtATime` all fail on 0.4.0.
In the storm model, "burst on a narrow link that drops packets" lost all 1,500 sessions with the discount, and "eight shards on a narrow link that drops packets" lost 2 to 62 without the ceiling.

The model of [starved replicas](../../starved-replicas.md) without their relief now loses no session, though its fleet still does not finish. Its test required both, and now requires the second.

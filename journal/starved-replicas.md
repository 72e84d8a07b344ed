# A fleet behind starved replicas never settled, and lost live sessions (scale-1)

> Area: testing. Status: superseded. Result: The cause was how replicas chose and shared their sources. Their tiers have since [been deleted](no-tiers.md).

**Found by** [0.4.0's runs on separate machines](tenfold.md#the-runs-of-040). That entry blamed shedding. **The cause was how replicas choose and share their sources.**

## Seeing it on one machine

Three voters and 26 replicas, which makes three tiers, each in its own network namespace. The voters share one core, the replicas five, and the drill two.
SIGSTOP and SIGCONT withhold 30 to 80% of each replica's time and 30% of each voter's, in random turns with a mean run of 20 ms. The freeze guard is off, since steal does not set it off.
A token bucket with a queue of 256 KB drops packets: above 5 MB/s that a voter sends, and above 5 MB/s less the withheld share for a replica, each way. The test machines' network took CPU, so steal cut it too.

| First tries, with 0.4.0, 6,000 to 9,000 instances and similar limits | Result |
|---|---|
| Pauses alone, of 10 to 90% | Slow, but every replica served and no session was lost |
| Replicas' links too | Healthy replicas stopped serving as often as starved ones, as in the real runs. Up to 22 sessions were lost |
| **The voters' links too** | **Collapse:** for a minute at most 4 of 26 replicas served, and 4,193 sessions were lost |

## Causes

1. A relay's feed is one connection among its clients' thousands, so a full link starves the replicas below. The relay itself keeps up, and in a crowd the leader counted nobody as slow.
2. Those replicas fled to the followers, which shared their links among them all. Then no replica was current, none could be a relay, and **the tiers never formed again.**
3. A replica with a backlog hopped. It went back to its relay at once, or left a source whose first message of 1 MiB took 0.1 s. Each hop sent it up to 8 MiB again.
4. It served again when 2.9 s behind, took clients in, and soon sent them all away again.
5. A replica that was behind held each refusal and added a retry hint, together up to 2.5 s. A few of those in a row outlast a session.
6. A starved replica kept a line of 800 clients for half a minute, while others had none.

[Consensus](../docs/internals/consensus.md#replicas) and [scaling](../docs/overload.md#a-sick-node) give the rules that replaced these.

## Real processes

7,000 instances start over 12 s, and the drill gives up after 72 s. Builds without link-time optimization, in turn. Other work shared the cores, so times are rough.

| Seeds 3 and 4 | Fleet up | Sessions lost by the end | Times that a replica sent all its clients away |
|---|---|---|---|
| 0.3.0 | No: 4,389; 4,049 ready | 940; 0 | 59; 55 |
| 0.4.0 before | No: 1,934; 3,734 ready | 2,150; 186 | 62; 47 |
| **Now** | In 45; 38 s | 0; 0 | 1; 5 |

**0.3.0 collapses too, but less badly.** It lost fewer sessions in all three pairs; with 9,000 instances, 1 against 4,193. The likely reason is that 0.4.0 finds a source slow sooner, so more replicas
flee to the followers. The model shows that effect below, but the builds were not bisected.

## Each change in the model

The storm model now has links, tiers and lost sessions. It runs the shipped arrangement of tiers, and restates when a replica moves. Its bytes come from the documented traffic.
Its link of 130 MB/s, and a feed's tenth of a full link, are **guesses**. The withheld share was raised from 30–85% to 45–85% because the old rules failed only one seed of two.
It has no lost packets and no hopping, and it loses far fewer sessions than the real runs did.

| 200,000 with a failover, seeds 1 and 2 | Ready p99 | Never ready | Sessions lost |
|---|---|---|---|
| None of the changes | 78; 78 s | 992; 1,235 | 47; 42 |
| All but feeding a follower's own replicas first | 91; 87 s | 93,228; 55,575 | 157; 69 |
| All but demoting slow relays | 50; 58 s | 0 | 3; 5 |
| All but prompt refusals for sessions | 46; 50 s | 0 | 2; 17 |
| All but leaving long lines | 45; 44 s | 0 | 0 |
| All but resuming late | 43; 38 s | 0 | 0 |
| All but leaving relays early | 37; 34 s | 0 | 0 |
| **All** | 40; 38 s | 0 | 0 |

Leaving early **costs** 3 s here, and without the followers' rule the changes are far worse than none. With 30 to 85% withheld it gained 10 and 6 s. It is kept because it soonest finds a relay that loses packets without a queue.

## What was not changed

- **The lease clock.** It stops while most replicas are out, but they count for only 20 s, and most sessions were lost later than that. Holding longer would let a few hung replicas keep every dead lock, and a stock client has given up by then. Holding for a minority, beyond the budget, would break P7's bound.
- **A replica that is 3 s behind still ends all its streams,** since P5 promises that. Only sessions that wait in line now leave gradually in a crowd.

## What is left

- On separate machines the fix [gets 200,000 through, but not 400,000](tenfold.md#the-question-after-the-fix). The voters' samples from the real collapse were lost, so cause 2 is shown only on one machine.
- On a link that drops packets, a start that is quiet or 2 s old gives up its place in the window. So many are half started at once, and all finish late. 9,000 instances kept every session, but were not up after 52 s.
- Between a quarter and a half of the replicas can lag with none counted as slow, and with the clock held only by its budget.

**Tests.** `stories/relays.rs`, the swaps in `tiers.rs`, `TestReplicaThatIsBehindTellsSessionsToMoveAtOnce`, and the two on starved replicas in the storm model.

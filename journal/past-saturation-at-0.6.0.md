# Past saturation at 0.6.0

> Area: overload. Status: current. Result: Goodput holds to four times capacity, and a crowd costs our clients no session. Ten times capacity, etcd's client on weak links, the drill's recovery and the count of tuned numbers miss their targets.

## The targets

`scripts/bench-saturation.py` on `ce0f9ba8`, without link-time optimization. Each figure is one run with seed 1, on 4 cores of a quiet machine. No run gave a wrong answer.
† marks [three earlier runs](past-saturation-with-one-window.md), which also gave the column of `25792395`. Placement and the drill have changed since.

| Case | Figure | `25792395` | 0.6.0 | Target |
|---|---|---|---|---|
| `load-x1`; `x2`; `x4` | Starts a second | 78; 46; 25 | 82; 73; 68 | 66: met. Earlier runs of `x4` had 61 to 78 |
| `load-x10` | The same | 4 | The drill gave no report; 6† | 66: **missed** |
| `weak-three:drill` | Sessions lost, of 2,400 | 0 | 0 | Met |
| `weak-three:etcd` | Of 1,200 | 288 to 343 | 116 | Under 24: **missed** |
| `weak-all:drill` | Of 2,400 | About 2,300 | 10 | None: **missed** |
| `weak-all:etcd` | Of 1,200 | 117 to 1,064 | 47 | Under 24: **missed** |
| `crowd:module` | Lost; starts a second | 13 to 201; 25 to 30 | 0; 80 | None; etcd's client's 34: met |
| `crowd:options` | The same | 5 to 36; 17 to 19 | 0; 37 | Met |
| `recovery:etcd`; `options`; `module` | Until full pace | 14 to 16 s for the first | 0; 0; 0 s, with 2, 1 and 2 sessions lost | 3 s: met |
| `recovery:drill` | The same | | 28 s | **Missed** |
| `single-cores` | Ready p99; lost | 26 to 41 s; 0 | 3.4 to 12 s; 0† | Met, with a tenth of the fleet on a tenth of the CPU |

| Also asked for | Result |
|---|---|
| load-8 loses no session | **Met:** all 3,000 ready and none lost, in one run of `9e1f69f9` |
| No case of the search stays overloaded | **Seven of eight seeds** settled within 0 to 14 s. Seed 2 took 23 s, against 20. Seeds 1 and 3, which have silent replicas, cost etcd's client 179 and 215 sessions. Seed 4 had an election |
| The search fails on `25792395` | **Yes, narrowly.** With the same drill, seed 6 took 22 s there and 8 s on `9e1f69f9`. That release passes seed 2, in 13 s, and seeds 1, 3 and 8 |
| 40,000 real clients on separate machines | [Those runs](the-restart-with-one-window-and-attach.md) lost no session, and have the table of where the time goes. They are from before [the rules for slow nodes](slow-nodes.md). Two silent voters were played only with the module |
| At most 59 tuned numbers | **Missed:** [109](tuned-numbers.md), from 117 |

## What stands in the way

**Ten times capacity.** A link is overfull in the first second, [when each client has only dialled, called and probed](slow-nodes.md#ten-times-the-load), and a node cannot refuse a packet that has already come.
[Clients that dial less](newcomers-that-wait-longer.md) started 359 of 5,000 in place of 102, and then slept on beside sound links. etcd's client started none.
Once the links carry a third of the arrivals, today's module starts over 100 a second again.

**etcd's client on weak links.** [A link of 700 packets a second is offered 1,500 to 1,900](slow-nodes.md#weak-links), mostly TCP's own repeats. The node stops after 4 to 5 s, and its clients give up after 5 to 8 s.
Only a stop within about a second would help, and [the leader's permit cannot cross that link](placement.md#the-permit-cannot-cross-a-link-that-has-collapsed) so soon. When all links are weak there is nowhere to go.

**The drill on weak links.** Both cases were run again on `9e1f69f9`, on a busy machine, with packets counted by kind.
`recovery:drill` took 23 s. Its dials all but ended within 5 s, in which 40 instances started a second. Then 88 to 108 did, so the links were the limit, and full pace is 96. The 1,820 that had waited needed that long.
`weak-all:drill` lost no session that time, and settled in neither run. Its 2,400 had dialled 16,000 times. 13 s after the shortage, one link was still offered 3,970 packets a second of its 3,500, and only 14 were SYNs or their answers.
Lines of up to 187 stood at two nodes, whose clients were ready already and had moved. Why those lines moved so slowly was not traced.

**Seed 2.** Five of eight nodes lose packets, so the other three end with 1.7 times the mean of sessions. All were ready within 8 s of the losses' end, and no line stood. But the hold on events then fell from 1.7 to 0.1 s.
One full node's link carried 2,000 to 2,700 packets a second of its 3,500, and dropped 200 to 500 more. That node called itself sick, and 22 s after the losses it stopped and sent its 280 clients on. No session was lost.
So losses with no standing queue do not hold events back, and evening out is too slow to come first. Neither was changed.

**The tuned numbers.** [Of eight more rules taken out](tuned-numbers.md#eight-more-rules-taken-out), three fail the model and two trade one delay for another. Half of the numbers belong to memory, credit, renewals and sealing, which admission and placement did not replace.

# Newcomers that wait longer between dials

> Area: overload. Status: current. Result: Not adopted. A newcomer that waits up to 40 s between dials quietens a collapsed link, but starts few more clients, and can sleep on for 30 s once the link is sound.

## The problem

At ten times capacity, newcomers' dials keep the links full after the arrivals have ended (arrivals-1). [A patch to the drill](patches/newcomers-wait-longer.patch) took one link's SYNs
[from 1,325 a second to 58](slow-nodes.md#ten-times-the-load). Should it be the rule of every client? It must not slow a client that leaves a dead node, or one that finds room.

A client that has a sign of life from its node already doubles its waits without a ceiling. The ceiling binds only where every node seems silent. There a client cannot tell a link that loses
two packets of three from machines that have yet to boot.

## The rules tried

[This patch](patches/newcomers-wait-longer-in-go.patch) has them for the Go module. Each is for a client that has never been served, and has passed two silent nodes.

| Rule | The client |
|---|---|
| Wait | Waits ten times the patience, up to 40 s, between dials |
| Hang up | The same, and closes its silent dials meanwhile, as the drill's patch does |
| After a loss | Waits so only once a connection has needed a second SYN, which no dead or frozen node causes |
| Stay | Takes any accepted connection for a place in line, and so looks elsewhere ever less often |

## Results

Single runs of [the benchmark](saturation-benchmark.md), with the server of `bab2d73e`, on 6 cores of a very busy machine. 20,000 real clients do not fit there, so the links were narrowed:
`crowd:module --set instances=5000 --set link=600 --set peer_packet_cost=0.05 --set fleet_machines=4`. That is 250 arrivals a second. The same links at 2,000 packets start 85.

| Client | Ready after 55 s, of 5,000 | Sessions lost | Dials for each | One link at 50 s: SYNs and their answers; drops |
|---|---|---|---|---|
| The module as it is | 102 | 147 | 28.7 | About 1,000; 1,650 |
| Wait | 359 | 254 | 9.3 | 146; 597 |
| Hang up | 339 | 406 | 11.1 | 208; 677 |
| After a loss | 120 | 164 | 22.6 | 594; 998 |
| Stay | 179 | 287 | 13.3 | 294; 1,259 |
| etcd's client; with the dial options | 0; 0 | 145; 109 | 7.9; 8.4 | 339; 1,694, and 425; 1,799 |

**No rule ends the collapse.** With the best, the link still drops as much as it carries 30 s after the last arrival. What is left is TCP's own: repeats of data and of FINs on connections that are open or closing.
The dial options have nothing to change. gRPC gives a silent dial 20 s, and they collapse as the unchanged client does.

| When the shortage ends | Figure | As it is | Wait | Stay |
|---|---|---|---|---|
| 4,000 of the module; links of 600 until 25 s, then 2,000 | Ready at 30; 40; 70 s | 850; 2,024; 3,997 | 1,382; 2,830; 3,998 | 1,189; 2,230; 3,966 |
| | Sessions lost | 365 | 210 | 315 |
| `recovery:module` | Settled after; not ready 30 s after | 3 s; 0 | **24 s; 7** | 2 s; 0 |
| `recovery:drill` | Full pace after | 23 and 28 s | 23 s | |
| All machines dark, in the pilot's test | One that is back is found within | 1 s | **Up to 40 s** | 1 s |

The drill already pauses for up to 32 s after three dials that time out, so its patch changes little there. Today's module does get out of the collapse, at over 100 starts a second, as soon as the links carry a third of the arrivals.

## The choice

*Wait* gains in a shortage that lasts, and loses in the main job: after a power blip, instances often boot before the voters. No wait can have both. A client learns that a path is sound
only by sending on it, and how seldom each may send depends on how many wait, which none knows.

*Stay* cost nothing in recovery, but gained little, and is slower to pass a third frozen node. That does not pay for a new rule in five clients. So nothing changed, and `load-x1` to `load-x10` were not run with the rules.

## Wrong guesses

- **The test of a dark machine passed with *Wait*.** Its one outage lasted 60 s, and a dial fell at 60.3 s. It now tries 172 lengths, and fails with that rule.
- **Three benchmarks at once on 6 cores lost about 1,900 sessions each,** on links that dropped nothing. Alone, the first lost 365. Its fleet had run on a third of the CPU, and began instances 0.77 s late, yet the verdict was that the generator was not the limit.

# Slow nodes, among five or sixty

> Area: overload. Status: current. Result: A node that is slower than most leaves newcomers to the others, and running clients move only where they are served late. A starved voter's p99 falls by over a third. Ten times the load still collapses.

## The problems

| Seen on separate machines | Cause |
|---|---|
| [A voter with half of its CPU](the-restart-with-one-window-and-attach.md) kept a full share, and doubled a burst of etcd's clients | Its *least* wait in 50 ms was nothing, since a host takes the CPU in slices. And etcd's client gives each node that has greeted it a turn at its calls, so the slowest sets its pace |
| Sixty edges asked for 12,000 moves a second. The median had 3,600 clients, and the best 16,000 to 19,500 | A source's lag closed an edge's window to 5 slots a shard, with the shard 10% busy. It started 10 clients a second, and sent the rest on |
| Every edge called itself sick for 43% of a calm run, and some sent 8,000 clients away at once | One event for all clients overflowed the link. One repeat is a third of a quiet client's packets |
| On one machine, a failover's p99 rose from 0.5 s to over 1.2 s | Each session that moved kept a slot for 100 ms after its last call, before newcomers, on idle shards |

## What replaces what

| Before | Now |
|---|---|
| Each shard greeted late by its own queues, also when all nodes were as slow | One *deference* for the node, from its mean delay against the others' median. It is a wait before the line, so the line knows nothing of it |
| Shares of the sessions by delay, with the leader's link three times | Equal shares among the nodes that are not slow. A slow node sheds sessions only above 100 ms from its own shards and link |
| A late apply shrank the window | It holds it to its usual size. Write credit already limits what reaches apply |
| A client of etcd's that had begun elsewhere got a slow node's first slots | The slow node ends its connection, and defers the next |
| Sick after 0.5 s of losses | After 4 s, which outlasts a round of renewals, if the node has over 128 sessions. With 4 s for all, a small fleet on lengthened leases renewed too rarely to show it |

Nobody defers once the quick nodes have 1.4 times the mean of sessions. In the rule's test of 60 nodes, 24 of them slow, that holds the fullest under 9,500 of 400,000.

## Results

Single runs of [the benchmark](saturation-benchmark.md) on 4 cores of a very busy machine. The control is `12a4816d`. The new builds are steps of this work. **None of it has been timed on separate machines.**

| Case | Figure | Control | New |
|---|---|---|---|
| `starved-blip:etcd` | Ready p50; p99 | 0.79; 2.9 s | 0.66; 1.8 s |
| `starved-blip:module` | The same | 0.115; 0.85 s | 0.09; 0.52 s |
| `starved-dark:etcd` | Ready p99 | Never: 76 were not ready | Never in the first build, with 31 sessions lost; then 9.1 and 5.9 s |
| `starved-burst:etcd` | Not ready after 45 s; sessions lost | 349; 0 | 0; 4. Then 151; **172**. Then 6; 15. Then 46; 5 |
| `load-x1`; `load-x4` | Goodput | 82 to 85; 61 to 69, [earlier](past-saturation-with-one-window.md) | 84; 77.5, with the drill's new budget too |
| `weak-three:etcd`; `weak-all:etcd` | Sessions lost | 102 to 135; 26 to 145, earlier | 145 and 128; 142 |
| `weak-three:module` | Ready p99 | 0.61 to 1.05 s, earlier | 1.26 s |

**The burst is not cured.** Each new build lost sessions where the control's one run lost none, but [in later runs the control lost up to 216](bugs/overload/one-idle-link-made-four-voters-shed.md). All five had an election, and the benchmark's cores were nearly full. The run that lost 172 lost
most in its first 11 s. In the first three builds any node with a long line ended begun clients' connections, which added handshakes to full nodes. Now only a slow one does.
The fourth also had [a patch](patches/only-sessions-free-slots-early.patch) by which only sessions give their slots back early. It showed no clear gain, and the model failed with it at a doubled `packets_per_loss`.

**The search** ran seeds 1 to 7, on builds just before the last changes to when a node is sick and whom it sends back. Six settled within 0 to 14 s. **Seed 2 did not:** all were ready 3 s after its losses ended,
and no line stood, but three nodes with 1.7 times the mean were evening their sessions out when the run ended. With silent replicas etcd's client lost 189 and 183 sessions, as before, and 2 in seed 4.

## What failed

| Tried | Result |
|---|---|
| Let an idle window grow by its room, also beside a short queue | The model of 200,000 behind starved replicas lost a session, and its p99 rose from 31 to 46 s |
| Spread a sick node's resets over a second, since a sweep's would overflow the link | `weak-three:etcd` lost 128, against 145: within the noise |
| Refuse a begun client's calls, and keep its connection | Reasoned only. A refusal uses its turn, so every call would then come here first |
| Send it back only at its first call | The slow node kept a line of 350 that had come before it was slow |

**Not explained.** In the first two runs of `starved-dark`, one of them the control, most new clients' watches timed out for 12 to 15 s, on idle nodes too. Lists and puts went on.
It did not recur in the two later runs that were watched for it.

## Ten times the load

The benchmark's wire counted what one link of 3,500 packets a second was offered. It gets 125 new clients a second.

| The drill's client | SYNs and their answers in a second, at 2; 20; 50 s | Dropped at 50 s | Dials for each |
|---|---|---|---|
| With the libraries' budget | 405; 3,473; 2,080 | 5,291 | 15.7 |
| With dials spaced ever wider | 390; 2,605; 1,325 | 3,519 | 12.3 |
| [A newcomer's third dial waits ten times the patience](patches/newcomers-wait-longer.patch), on `e0c4b082` | 413; 1,198; 58 | 228 | No report |

The link is overfull in the first second, when each client has only dialled, called and probed. So no budget for later dials can give four fifths of the peak here.
But a budget decides whether the overload ends. **A patience that stops doubling at 3.2 s does not let it:** 20,000 newcomers then dial 6,000 times a second for good.
The four libraries have that ceiling. The last row is a client's gain, and [it costs too much elsewhere](newcomers-that-wait-longer.md).

The store's part is small. It no longer sends TCP's keep-alive probes to those in line, which I count as 270 packets a second for 2,000, and which end a connection after three losses.
That was not measured alone. Not accepting connections would make a dial cost one packet, but would shut out sessions too.

## Weak links

In `weak-three:etcd` a link of 700 packets a second is offered 1,500 to 1,900 for its first four seconds. The node has held all events since the first, so most are TCP's own repeats,
in both directions, which it cannot take back. It stops after 4 to 5 s, and half of its resets are then lost. Its copy of the log alone wants 950. A client gives up 5 to 8 s after the link fell.
So only a stop within a second or two would help, and [that collapses](placement.md#the-permit-cannot-cross-a-link-that-has-collapsed) when all links are weak.

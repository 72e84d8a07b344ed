# One window for a handshake and its start

> Area: overload. Status: current. Result: A client waits before its handshake, in one line, and the window is back 3 s after a shortage, not 18.

[Slow nodes](slow-nodes.md) has since replaced the late greeting, and apply's part in the window.

## The problem

[On separate machines](the-restart-after-riding-and-the-budget.md) a burst left the links idle for 10 to 15 s while thousands waited at each voter.
Every handshake was paid for first, their packets cut the window of starts, and it regrew over 15 s. A node also had separate rules for late greetings, come-back times,
timeouts in line, floods of handshakes, moving sessions among the handshakes, and places that an idle shard lent. [The manual](../docs/overload.md#admission) has what replaces them.

## What a node cannot see

Before the handshake a live session looks like a newcomer. Our libraries now say which they are, by an ALPN name. etcd's clients cannot.

| Option for them | Verdict |
|---|---|
| Wait like any newcomer | Reasoned only. A session behind a balancer, or with one endpoint, would end in a line of 20 s. `etcdctl` gives up after 2 s |
| Serve the newest first | Reasoned only. It saves a session after a burst has arrived, and not while newcomers keep coming |
| **A hearing after 1.8 s, at most 32 under way** | Chosen. Their handshakes must be paid for in any case. They now run beside starts, and not before them |

## The window's law

Figures are from `tidewater-storm`, with seed 1, unless they name a case of the benchmark. The blip is 10,000 clients on machines that barely carry it.

| Tried | Result |
|---|---|
| Multiply by the room, up to 8 times in 0.64 s | The best blip, with a p99 of 3.4 s. But a start's load shows a second after its admission, so the window swung between 4 and 730. When a node died in a burst, 2,082 clients walked out |
| Grow by a slot for each start that ends | No one walked out. Renewals on a narrow link took 1.4 to 1.7 s at p99, against 0.5 to 0.7 before |
| **By a slot for four** | 0.6 to 0.8 s. With one for eight, the blip's p99 was 11 s |
| Shrink by at most half in 0.64 s, not by seven eighths | The first setting with which every scenario passed. Much of a brief queue is events, which fewer starts do not cure |
| Count losses only while a queue stands now | The link that drops packets finished in 42 s, not 48. The window had sat at 1 beside an idle link |
| **Keep adding 4 slots in 0.64 s beside losses** | Wrong, and only real processes showed it. `crowd:etcd` lost 73 sessions and dropped 11% of its packets, since the right window there is about 4 |
| Add none, and excuse no queue, for 2 s after losses | None lost, and 7.5% dropped. That build also lengthened leases, so the first figure is not this change's alone |
| No late greetings at all | Beside a slow or lagging node the p99 rose from 1.1 s to 3.0 and 3.5 s. So one remains: a wait in proportion to the queues that already move the window |
| Take the shard's lateness out of the short queue, and allow it 250 ms like apply | A pass admits only three, so a full shard limits itself. Of 500 clients that never pause, on a shared core, all were served within 15 s. Before, 350 were not |

### Why it does not aim at a few milliseconds

Each millisecond in the link's queue costs a put three. But on those machines the queue [rises smoothly with the packets](a-put-on-separate-machines.md#whose-queue-it-is), and a blip's own load
makes 15 to 35 ms. Admission cannot lower that without a line that grows for as long as the blip lasts. In the model, a limit of 15 ms made the blip's p99 12.9 s, against 4.1 s at 30 ms.
Below capacity the window is not what sets the queue, and fewer packets are the only cure.

I did not build a search for the best pace. Shards share a link, so each that tries a wider window gains at the others' cost, and all would climb to the limit.
Pace times the least start time has no anchor either: an old least time starves a node whose running clients make a queue, and a recent one drifts. The node instead learns
the queue that stands while hardly anyone starts, and excuses up to 30 ms of it. After the paths had grown by 40 ms, the p99 fell from 31 s to 1.3 s.

## Results

Single runs of [the benchmark](saturation-benchmark.md) on 4 cores of a very busy machine, without link-time optimization. The control is `12ca2795`.
The later builds also have lengthened leases, and the drill's cases the placement rule, so **these are not admission's gains alone.** The host withheld 0 to 28% of the CPU.

| Case | Figure | Control | New |
|---|---|---|---|
| `recovery:etcd`, first version alone | Full pace after the shortage; settled; sessions lost | 18 s; 21 s; 7 | **3 s; 8 s;** 18 |
| `burst:etcd`, the same | All ready | Over 45 s, with 15% withheld | 26 s, with 1% |
| `burst:module`, each with its own module | All ready; times in doubt | 14.7 s; 562 | 12.2 s; 0 |
| `crowd:etcd` | Goodput; packets dropped | 30; 3.4% | 34; 7.5% |
| `load-x1` | Goodput | 81 | **38; 40** in a later build |
| `load-x2`; `load-x4` | Goodput | 38; 26 | **75; 75,** and 66 for the second in that build |
| `load-x10` | Goodput; sessions lost | 4; 348 | 6; 211 |
| `single-cores` | Not ready after 75 s | 875 | 224; 112 in that build |
| load-8 | Never ready, of 3,000 | 1,722 and 1,998 on `25792395` | None, and none lost |
| The search, seeds 1 to 6 | Settled after | Seed 6 did not on `25792395` | 0 to 14 s |

- Both builds played the drill's cases with the new drill. Its newcomers double their pauses between health checks, wait as long for the answer, and back off after three silent nodes.
  Without come-back times, the old drill's check every 0.5 s would fill a link. The search ran with only the first of those changes.
- **Waiting was not free at first.** The node pinged each silent connection every 4 s, which for 1,100 in line is a quarter of the benchmark's link. It no longer pings those that wait.
- **Ten times the load still collapses.** Each node gets 125 connections a second, and I count some 25 packets for each before it is silent. That is the whole link, before any start.
  The drill's clients then take the losses for dead nodes and redial. A node cannot refuse a packet that has already come. The Go module was not measured there, since the generator fell behind.
- **`load-x1` got worse, and `single-cores` does not finish.** In both, the weak nodes keep lines of 150 to 450 while the others have none. Come-back times used to send the drill's waiting
  clients on, and placement moves only clients that declare `moves`, which the drill's stock start does not. [That is mended](bugs/overload/pollers-stayed-in-a-long-line.md).
- In the search, etcd's client still lost 181 and 214 sessions in the two seeds with silent replicas.
- No run had an election. That is too few to call quota-1 cured, and nothing here aims at it.

## The tuned numbers

The aim was 59 in `flow`, from 118, which is 117 by this count. It has 106, counting the named constants and the fields of each `Tuning` outside tests, apart from lists of variants, units and indexes.
Admission lost 11 constants and 5 fields, and gained 1 and 3. Placement and lengthened leases brought their own. Memory, credit, sealing and long lists have 50 between them,
each the size or limit of a rule that answers a recorded fault. Giving two of them one name would lower the count and simplify nothing, so 59 needs those rules redesigned.

## What was left alone

Long lists keep their own gate. It is the node's and not a shard's, counts bytes, and refuses by each call's deadline, so it shares only the ticket with this one.

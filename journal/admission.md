# Admission

> Area: overload. Status: superseded. Result: Work waits where it is cheapest to keep; see [one design for overload](overload.md).

## The problem

Stock clients do not back off, and a lost session makes more load. So overload must bring delay first and a safe refusal second, and must never reach renewals or heartbeats.

## The design

Work waits where it is cheapest to hold and can still be dropped.

1. **New clients** wait at a turnstile after their handshake (`front/turnstile.rs`). One passes for each pass of the shard over its other work, so finishing instances beats starting them. Renewals and health checks go round it.
2. **A connection with thousands of calls in progress** is not read, nor is any busy one on a full shard (`front/admission.rs`).
3. **Writes** queue in a lane that is half fair between connections and half first come, first served (`front/lane.rs`). Abandoned ones are dropped and overdue ones refused. Rounds shrink while they are slow, because everything past the lane is first come, first served.
4. **The node paces writes** while sealing is behind, and asks the other voters to do the same (`runtime/pace.rs`). Renewals are not paced.

## New clients: three attempts

| Where they waited | What happened |
|---|---|
| Before the handshake | Clients' health checks went unanswered, and 175,300 connections gave up in one burst. |
| After it, for 3 s at most | The limit's expiry let everyone in at once. Passes lasted seconds, and on a host short of CPU five live sessions were lost. |
| After it, with no limit but a slowest pace of one in 20 ms | Kept. |

That measures only the shard's own CPU. On separate machines the network filled first, with the
servers at 1.3 cores of 4. The turnstile stayed open, renewals took seconds, and 1,114 live sessions
expired ([separate-machines.md](separate-machines.md)). Holding events longer and spacing new clients up
to 20 ms apart while renewals are slow was not enough: 20 shards at that pace still admit 1,000 a
second, and 2,450 sessions expired. Now, while a round of renewals takes over 125 ms, each new client
waits for a round trip to a majority. A pause reckoned from the renewals' delay would have done too,
but would also throttle a cluster whose only fault is a slow disk.

## Bystanders on slow disks

The first write queue was first come, first served. The fault test (200 ms syncs, 3,000 writers of 64 KiB, two cores) showed other connections' small writes starving, so the lane became fair (`24991a3`). The test still failed. We blamed the fixed windows behind the lane, and made rounds shrink (`679a6c6`).

That guess was at best half right. The test kept failing, now by elections, although sampling showed that no consensus thread stood still for even 250 ms. A follower got a heartbeat 2 s after its sender had stepped down. Peers talk through a proxy in the same Go process as the 3,000 writers, so I ran a scratch copy of the test with peers dialling directly, and nothing else changed:

| Smallest round | Passes through the proxy | Passes directly | Puts that succeeded, directly | Bystanders' writes, and p99 |
|---|---|---|---|---|
| Fixed at 1 MiB | 0 of 1, on a loaded machine | 3 of 3 | 2,099–2,384 | 81–85, 2.2–3.3 s |
| 256 KiB (`4f26d48`) | | 3 of 5; events stalled in two | 1,059–1,466 | 113–121, 2.2–2.7 s |
| 64 KiB, kept | 4 of 15 | 11 of 12; events stalled in one | 681–896 | 110–153, 1.6–3.0 s |

So shrinking gives bystanders a third more writes, and costs a flood of large values two thirds of its throughput on such a disk. The samples are small, most runs were five to ten at a time on two cores each, and I did not find why events stalled.

## Renewals under a flood of small puts

The `overload` drill lost a third of its peak, and renewals took 2.5 s. Sampling each node showed apply half a second behind while using 30% of a core. It was waiting for sealing, which synced every 1 MiB, often on the checkpoint thread. Renewals stood behind it.

Now a late segment syncs every 8 MiB, and writes may use the remaining room only so fast that it lasts three seals. My first version paced each node by its own backlog (`a2f4ffa`). The slowest node still reached the bound, because the others' writes fill its history too. So it now tells them its pace. A node whose seals take over 2 s says nothing, so a faulty minority cannot slow the rest for long.

One 10 s run each. All but the quiet one shared the machine with builds, at load averages of 70 to 220, so peaks are not comparable.

| Version | Instances | Peak puts/s | Useful | Renewal p99 | Normal again | Apply lag seen |
|---|---|---|---|---|---|---|
| No pacing | 4,000 | 351,000 | 78% | 1.15 s | 1.3 s | 0.6 s |
| Own backlog only | 4,000 | 229,000 | 92% | 0.89 s | 1.8 s | 0.4 s |
| No pacing, quiet machine | 40,000 | 288,000 | 67% | 2.5 s | 2.2 s | not sampled |
| Shared pace from 1.5 segments, kept | 40,000 | 172,000 | 94% | 0.62 s | 2.0 s | none |
| The same, with later front-end changes | 40,000 | 150,000 | 95% | 2.1 s | 4.6 s | none |
| From 2 segments, and 256 KiB rounds (`4f26d48`) | 40,000 | 148,000 | 86% | 2.6 s | 3.5 s | none |

The share of the peak improves partly because the peak falls. The drill measures it over 4 s, which used to borrow from the backlog. Pacing from 1.5 segments also idles the sealer at times: the unit test's model, with one faulty disk, writes 51 segments of a possible 60. I tried the last row to win that back. Apply kept up, but shards took over half a second to answer, and renewals probably waited there. I blamed the settings and went back; the next run was nearly as slow, so one run cannot tell them apart.

## A busy service beside a thousand flooders

`overload` failed a check: 51,902 of 298,111 background puts were never acknowledged, and none was refused. They are 600 a second on each of five connections, and an equal share was 250. A busy shard read only 32 calls from each connection, so the rest aged in the socket, where nothing could refuse them.

| Option | Verdict |
|---|---|
| Read the flood, and give half of each round to the oldest writes | Kept. Modest clients still pass. A busy one waits as long as the flooders, about 1 s, and gets its whole rate. A flooded node holds about 600 MiB more |
| Shortest queue first | Not built. A third of the flooders would be served in full and the rest starved, and the service could land on either side |
| Weigh a connection by its rate before the overload | Not built. A reconnection loses the weight, and clients that ramp up earn it |
| Leave the backlog in the sockets, and read each whole in turn | Not built. Cheapest, but a renewal on such a connection waits a whole cycle |
| Refuse sooner than 2 s | Not built. A refusal costs a read and a write too, so refusing two thirds of a threefold load would take much of the shard |

The last row is also why a busy shard holds a refusal for a second, and counts it against its connection.

One run each, with 40,000 instances, nodes of 3 cores, and the drill on 11. The host withheld nothing. All passed the 16 checks.

| Change, each on top of the last | Flood | Peak puts/s | Useful | Renewal p99 | Normal again |
|---|---|---|---|---|---|
| Read the flood; half by age (before `48a347e`'s longer hold) | 15 s | 318,000 | 80% | 0.34 s | 0.9 s |
| Experiment: the checkpoint thread at the sealer's priority | 12 s | 354,000 | 72% | 2.3 s | 1.0 s |
| The hub keeps up (`f7460cf`); rounds of 256 (`01b78e8`) | 12 s | 282,000 | 84% | 0.39 s | 1.1 s |
| Experiment: the room must last two seals, not three | 12 s | 280,000 | 80% | 0.31 s | 1.1 s |
| Experiment: that, and the priority again | 12 s | 337,000 | 75% | 0.58 s | 1.2 s |
| Quick sealing (`cd078fc`) | 15 s | 354,000 | 92% | 0.41 s | 0.8 s |
| Segments stay cached (`af538fd`); at `04a2d3a` | 60 s | 367,000 | 69% | 0.27 s | 0.9 s |
| The same at `b04d184`, with 3 GiB of history a node | 60 s | 415,000 | 81% | 0.45 s | 4.3 s |
| The same with `--put-size 32`, and default settings | 60 s | 663,000 | 97% | 1.3 s | 0.4 s |
| Turns that end (`8b4e507`) | 8 s | 365,000 | 108% | 0.34 s | 0.6 s |
| The same with `--put-size 32` | 8 s | 681,000 | 95% | 0.54 s | 0.3 s |
| The same with 256 B, and 3 GiB of history a node | 60 s | 415,000 | 81% | 0.32 s | 2.1 s |

The experiments were switches in a scratch build. From `04a2d3a` on, the renewals' figure includes the surge that is described below. One more run of 60 s with default settings was stopped when the five nodes had filled all but 9 of the disk's 51 free GB. Three faults lay behind these rows:

- **The hub fell behind.** It matched 1,024 changes for each pass of its shard. At 300,000 puts a second it dropped out of recent history, and every watch went to the disk. That is the run with renewals of 2.3 s.
- **Half of the sealing ran on the checkpoint thread,** at the lowest priority and holding the sealer's lock. Seals took 400 to 800 ms, and the slowest of five paces everyone. Now a checkpoint in a flood waits for the sealer, and a flood's seal hurries from its start: 150 to 450 ms. Dropping those segments from the page cache was part of that commit. It was never timed alone, and went again because a catch-up would read them cold.
- **A connection's turn never ended.** h2 polls the socket again for each call that it hands over, and each poll began a new turn, so a shard read a flood's whole backlog before counting any of it. A node held 290,000 calls against a limit of 98,000, and 1,915 health checks went unanswered. Now it holds 105,000, and none did. This is probably why shortening the turn had never helped renewals.

**Over a minute, the test machine's disk is the limit.** Five nodes share it, and write 1,600 MB/s at the peak. With nothing else running, five `dd` processes got 2,350 MB/s for 15 GB and then 550 to 730. In the last run the cluster served 340,000 to 440,000 puts a second while the disk kept up, and 120,000 to 260,000 while it did not. With puts of 32 B the disk never slowed, and the rate was level for the whole minute.

## The drill never saw a refusal

A thousand clients with 256 puts each hold under a second of work, so delay is the right answer and no hint was examined. Offering all of three times the peak would take some 25 cores and millions of open calls. The flood therefore stays as it was, and a surge follows it: for 8 s the clients hold three seconds' worth of the peak, and replace each refused put at once. At `8b4e507` the cluster served 75 to 94% of its peak in the surge, refused 6 to 16% with hints, lost no session, and was normal 2.5 to 3.2 s later. Before turns ended, it served 41 to 97%.

## The fault test's margin

Its events stalled because the two rules for holding them met. Slow renewals stretch the hold to 2 s, and the flood's reads used up the allowance, so even a lone watcher waited. A shard now always has 100 deliveries a second (`04a2d3a`). Also, a small write no longer waits for a slow round to come back, but leaves in an extra one (`851bfb9`).

| Four runs each, side by side | Bystanders' writes | Their p99 | Longest silence |
|---|---|---|---|
| Two cores, before (`1ae0ada`) | 138–151 | 1.1–1.8 s | 0.8–1.5 s |
| Two cores, after | 185–195 | 1.1–1.3 s | 0.8–1.2 s |
| One core, before | 166–173 | 1.3–2.1 s | 0.9–1.5 s |
| One core, after | 203–206 | 1.0–1.7 s | 1.0–1.7 s |

With twelve copies at once, both versions fail now and then: after these changes, 3 of 6, then 5 of 12, then 0 of 12. In the five failures I sampled the nodes. No shard was over 0.1 s late, no event was held, and no round of renewals took over 0.5 s. The test's own process spent 9 to 11 s in the kernel, against 4 to 7 s in the round that passed. I suspect the first touch of a virtual machine's memory, and did not prove it.

## Small writes beside a flood

Three devices kept small writes apart from a flood: extra rounds, giving them every other ordinary round, and a second backlog at the node. I asked whether one split into small and large lanes would serve.

The figures are from a copy of the overload test that ran for 20 s, with the flood's size as a setting: three voters of 16 shards, with syncs of 200 ms. Up to three builds ran side by side, with the machine otherwise idle. Each figure is one run.

| Design | 2,400 writers of 64 KiB: longest gap in the bystanders' events | 15,000 of 1 KiB: bystanders' median put | 300 of 1 MB: longest gap in all writes |
|---|---|---|---|
| All three devices (`82957f0`) | 0.63, 0.83, 0.87, 1.04 s | 381, 383 ms | 2.4, 3.0 s |
| Two lanes and no extra rounds (`30b6255`) | 0.43, 0.61 s | 546 ms | 0.64, 0.75 s |
| One queue, and an extra round ahead of each large write | 0.55, 0.63 s | 379 ms | 3.4 s |
| One queue, and a large write sent apart from the rest of its round | 0.88 s | | 1.5 s |
| Two lanes, each with extra rounds | 0.45 s | | 0.63 s |
| Two queues in one lane, and extra rounds for the small (`9ca55ea`), kept | 0.44, 0.45 s | 376 ms | 1.0 s |

So the split replaces only the alternation. With one queue, a small write sooner or later shares a round, or waits for a round's place, with a large one that stands at the node for seconds. But the split does nothing for a bystander whose writes are the size of the flood's, and the extra rounds do. The node's second backlog stays too, untried: 16 shards with four rounds of 1 MB each hold 32 windows' worth, and only the node can put a small round ahead of them. Two whole lanes would each have needed the 64 MiB of queue, or would have refused sooner, so the two queues share it. The code is no shorter than before.

The margin at full size is still unknown. With 15,000 writers of 64 KiB the kept design passed the test itself, and failed the copy with a gap of 1.27 s; `82957f0` failed a 30 s copy with 2.0 s. In that run the machine spent up to 84% of its time in the kernel. In another, the test's own process grew to 17 GB and used 63 s of kernel time, against 19 s for the three nodes together, so such gaps may be the client's.

## Still open

- Beside the flood of 1 MB values, in every design, some bystanders' puts took 4 s or were refused. They are probably those of 16 KiB, which count as large, and large rounds wait in one line at the node.
- Useful throughput over a minute misses 90% on the shared disk, and has not been measured with a disk for each node. The log's spare segments are filled with zeroes when a flood outruns the recycled ones, which may be a fifth of the bytes.
- A connection that asks for as much as a flooder is treated as one. On a full shard it gets about an equal share, so a surge that lasted would leave the background puts behind again. Priorities by user would tell them apart.
- On a full shard, calls beyond the 32,768 still wait unread, for as long as their client lets them, and so do renewals on the same connection.
- The surge's clients share the drill's runtime with the background puts, whose timers then run up to 1 s late. The put and delivery figures of `overload` include that.

# Admission

## The problem

Stock clients do not back off, and a lost session makes more load. So overload must bring delay first and a safe refusal second, and must never reach renewals or heartbeats.

## The design

Work waits where it is cheapest to hold and can still be dropped.

1. **New clients** wait at a turnstile after their handshake (`front/turnstile.rs`). One passes for each pass of the shard over its other work, so finishing instances beats starting them. Renewals and health checks go round it.
2. **A connection with many calls in progress** is not read (`front/admission.rs`).
3. **Writes** queue in a lane that is fair between connections (`front/lane.rs`). Abandoned ones are dropped and overdue ones refused. Rounds shrink while they are slow, because everything past the lane is first come, first served.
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

## Still open

- The fleet's background puts take 10 s at p99 during the flood. They are 600 a second on each of five connections, and a fair share is under 300.
- Renewals are not yet reliably prompt. Apply no longer holds them up, but a shard that a flood saturates seems to read them late. One 32 KiB turn admitted about 100 small puts against a share of 32, so a turn on a busy shard is now 4 KiB. The runs above are from before that.
- The fault test usually fails on two cores while its proxy shares a process with the flood.

# A blip with real Go clients

> Area: performance. Status: current. Result: Plays the blip with etcd's real Go client, which dials every endpoint.

The drill imitates etcd's Go client with one connection for each instance. The real client connects
to every endpoint and sends each call to the next node, and it gives a session up by its own clock.
`tests/go/cmd/gofleet` checks that the imitation hides nothing. On one machine it seemed to hide little, and
[on separate machines](#on-separate-machines) it hid the worst case.

## On one machine

The first runs had 10,000 `clientv3` 3.7.5 clients in 10
processes, 50,000 connections, against five nodes of 3 cores, with 750 background puts a second and
no data loaded. The clients have the other 17 cores.

These are all the full runs, each on a later build than the one before. Builds and other tests kept
the machine's 32 cores busy throughout, the nodes' cores included. Times are in milliseconds, and
are for the fleet that starts after the blip.

| Run | Load average at the start | Sessions lost | Elections | Ready p50 | Ready p99 | Leadership lag | Put p99 | Generator lag p99 | CPU seconds, clients / nodes |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 54 | 0 | 0 | 127 | 1,755 | 365 | 223 | 17 | |
| 2 | | 0 | 0 | 53 | 649 | 256 | 130 | 19 | 392 / 266 |
| 3 | 120 | 0 | 0 | 36 | 285 | 184 | 12 | 13 | 418 / 284 |
| 4, at `ce6db70` | 94 | 0 | 0 | 153 | 1,503 | 261 | 23 | 101 | 332 / 260 |

Every instance got ready, no call failed, and no session was lost, before the blip or after it. The
nodes needed no change for that.

**Time to ready is not a measure of the nodes here**, and it is far from the drill's target of 50 ms.
The clients use more CPU than the cluster, and a thousand instances share one process and its garbage
collector. In run 2 the machine was 1% idle, and compilers had over a quarter of the samples on one
node's cores; the node's own profile was flat. In run 4 the clients' timers fired up to 778 ms late,
while the puts of a separate process kept a p99 of 23 ms. The first fleet of that run, with no blip
behind it, had a p99 of 3,991 ms. A figure for real clients needs a quiet machine, or several.

Leadership lag counts from one TTL after the kill, when the last dead session may expire. About
150 ms of it is the slack that every lease is given.

`Campaign` does not say when it has entered the election, so an interceptor notes the client's first
transaction. A session counts as lost if its client says so, or if its keys are missing at the end.

## What the imitation hid

grpc-go measures the link with a ping whenever data arrives and none is outstanding. The drill's
client does not. So for a real client every reply and every delivery cost the node a read and a second
write, which no drill showed. I found it by reading the client's `handleData`.

The client acts on the answer only when 43 KB or more arrived in one round trip, and never times it out.
While the answer is withheld it sends no further probe. So a node withholds it until it has sent
32 KiB, or writes again after 2 s. Only that ping's fixed payload is treated so, and only where h2 has
just flushed, since anywhere else the same 17 bytes could be part of a value.

One run each of 10,000 clients, with the nodes' cores to themselves and 11 for the clients:

| | Nodes' CPU | Clients' CPU | Ready p50 | Ready p99 | Sessions lost |
|---|---|---|---|---|---|
| Answered at once (`a6b83f7`) | 176 s | 250 s | 13.7 ms | 79 ms | 0 |
| Withheld (`df7a6c5`) | 156 s | 228 s | 13.5 ms | 76 ms | 0 |

I had expected a third. At this size half of the nodes' CPU is rounds of consensus, which do not change.

## On separate machines

Five voters and sixteen machines for the fleet, all of 4 cores, in one sitting, with mutual TLS and
2,000,000 keys of 1 KiB. A node has 20,000 descriptors, so each of 40,000 clients knows two nodes. The
machines' network is a tunnel that takes about 1.3 of a loaded voter's cores, and their hosts withheld
another 0.3 to 0.6. **So every voter was out of CPU for the whole of every start at 40,000**, with about 1.7
cores for the server. The fleet's machines were 55 to 90% busy, and generator lag had a p99 of 75 ms at most.

Runs are numbered in the order in which they were made, and all are here. The release is `76b6cf1`. A † marks a
build without link-time optimization. Times are in seconds. No session was lost unless a row says so.

### How the instrument was decided

- **Shares meet in the store,** and have no coordinator. A share that ended by its own clock would kill its
  instances while others still measured. A fixed length would cost the quick builds a minute a run.
- **A watch's confirmation has the 5 s deadline too.** Its twenty creations go one after another, so it is the first
  call to time out when the queue is inside the node, or in the client's machine.
- **Popular data keys are scattered.** With rank as the key's number, a cold node would find them all in a few blocks.
- **Time to serve is what a client sees,** by a probe that redials every 20 ms. On the release the nodes logged that they
  were ready 3 to 10 s before the probe got through their line.

### `blip`, 40,000 with two endpoints each

| Run | Build | First fleet: ready p99; timed out | After the blip: ready p50 | p99 | All ready | Timed out | Leadership lag |
|---|---|---|---|---|---|---|---|
| 1 | The release | 25.5; 20,434 | 10.6 | 38.0 | 57.5 | 92,452 | 0.75 |
| 2 | `6cbed2c`†: admission before the greeting | 4.9; 0 | 2.0 | 6.3 | 32.1 | 273 | 0.68 |
| 4 | That with a wider window and longer holds | 13.0; 8,365 | | | | | |
| 5 | `652c733`†: a truer signal of a shard's queue | 4.4; 0 | 2.2 | 5.4 | 33.8 | 117 | 1.08 |
| 6 | The release, **with the drill's client** | | 0.5 | 2.3 | 31.5 | | 0.52 |
| 9 | The release | 26.1; 25,197 | 5.6 | 29.5 | 48.9 | 46,224 | 4.63 |
| 10 | `4e5dc39`: greeting within 3 s, no probe for each renewal | 3.8; 0 | 1.3 | 2.9 | 31.7 | 0 | 0.45 |
| 13 | `f10134c`: greeting within 1.8 s | 3.2; 0 | 1.1 | 2.3 | 31.1 | 0 | 0.64 |
| 24 | `08afdb6`†: single keys not held for want of CPU, and more | **8.7; 2,226** | 1.3 | 3.8 | 32.2 | 0 | 0.74 |
| 27 | The release | 21.1; 23,013 | 5.8 | 28.6 | 47.8 | 40,488 | 0.95 |
| 29 | `a0ec98a`, the last of the sitting | **9.4; 2,098** | 1.5 | 5.0 | 32.5 | 7 | 0.65 |
| 32 | `a0ec98a` | 3.6; 0 | 1.4 | 3.1 | 31.9 | 0 | 0.65 |
| 37 | `a0ec98a` | 4.6; 0 | 1.0 | 3.0 | 31.7 | 0 | 1.18 |

Run 3 had no servers, by a fault of my launch script. In run 4 the store came up 6 s late, so it does not isolate
the window; but the queue had moved inside, with 2.3 s for the median instance's watches. Run 10 changed the code and the
optimization together, so neither gain is known by itself.

For the same bytes, a voter sent 17,000 packets a second to the drill's clients and 25,000 to 30,000 to Go's, and the
server took 1.4 cores against 1.8. Its profile is flat. The global key took 1.5 to 4 s at p99 in every build.

**The last build misses the target of 2 s, and narrowly misses 1.25 times run 6, which is 2.9 s.** Its runs were not alternated one for one
with the release's, as the numbers show.

**Generator lag hid a starved generator.** All the timeouts of run 2, of run 29, and of the first fleets of runs 14, 24 and 28 came from one of the
sixteen machines each time. In run 29 its host withheld 1 to 1.4 of its cores, and the other fifteen had a ready p99 of 3.8 and 3.3 s. Its timers were
seldom late, so the lag's p99 stayed under 70 ms. That machine was swapped after run 30. `gofleet report` should give the slowest share, and does not yet;
given one share's file it prints that share's figures.

### `power-cut`

The voters lose power, with their unsynced writes, within half a second of the fleet. Both start 3 s later, not 2,
since the cut itself takes over a second here. Caches are dropped, the program's too, and disks are held to
125 MiB/s, with no limit on operations. "Serving" gives the first node and the last.

| Run | Build | First fleet: ready p99; timed out | Serving | Ready p50 | p99 | All ready | Leaders back | Timed out |
|---|---|---|---|---|---|---|---|---|
| 7 | `9a33ee2`†: values load behind the first answer | 4.2; 0 | 1.05 to 1.93 | 4.7 | 11.6 | 36.6 | 13.7 | 5,214 |
| 8 | The release | 14.5; 6,978 | 24.2 to 30.2 | 23.5 | 50.4 | 61.3 | 60.0 | 165,369 |
| 14 | `f10134c`: a ceiling on loading | 5.1; 16 | 0.81 to 1.98 | 2.9 | 6.2 | 31.8 | 14.6 | 180 |
| 16 | `f7eaab8`†: gentler loading while a fleet starts | 3.7; 0 | 0.93 to 1.71 | 2.1 | 5.2 | 31.5 | 14.6 | 0 |
| 18 | `9091910`†: peers retransmit after 20 ms; reverted | 3.3; 0 | 1.07 to 2.08 | 3.6 | 7.6 | 31.7 | 17.3 | 389 |
| 22 | `f7eaab8`†, **after 30 s without power** | 3.8; 0 | 1.33 to 2.61 | 1.9 | 3.9 | 31.4 | 10.5 | 0 |
| 28 | `487e581`, **one machine dark**, after 5 s | 9.1; 2,945 | 3.90 to 4.08 | 5.8 | 16.4 | 38.9 | 16.5 | 13,640 |
| 30 | `a0ec98a` | 4.4; 0 | 0.88 to 1.99 | 1.8 | 4.1 | 31.7 | 12.2 | 0 |
| 38 | `a0ec98a`, **after 30 s without power** | 3.8; 0 | 1.41 to 1.76 | 1.6 | 3.3 | 31.5 | 10.1 | 0 |
| 39 | `a0ec98a` | 3.0; 0 | 1.89 to 2.75 | 1.7 | 4.7 | 31.6 | 12.5 | 0 |

The last build meets the targets for ready p99 and all ready in its three runs, and that for leaders only after the long outage. **In none did
all five serve within 1.5 s.** The release was run once. With one machine dark, the others served within the target of 4.5 s, but four of these voters cannot carry the fleet's start.

In run 7, each second in which a node read at the disk's limit had renewals of 400 to 900 ms, and loading took a seventh of
the server's CPU. The disk was not the cause: [power-cut.md](power-cut.md) traces those stalls.
**Run 18 failed a check:** under load alone, the leader took its link for bad and gave way.

### `blip` with two followers cut off 6 s in, with the release's drill

| Run | Build | Live sessions lost | Not ready after 60 s | Ready p50 | p99 | Renewal p99 |
|---|---|---|---|---|---|---|
| 12 | `4e5dc39` | **687** | 1,283 | 6.1 | 56 | 1.9 |
| 15 | The release | 0 | 471 | 7.3 | 43 | 0.29 |
| 17 | `333a81a`† | **8** | 0 | 7.1 | 37 | 0.95 |
| 19 | `ecb0e84`† | **94** | 990 | 7.8 | 45 | 1.8 |
| 20 | `c462786`†: no scans of history on the shards | **77** | 0 | 4.7 | 29 | 0.77 |
| 23, 25 | `08afdb6`†: shorter appointments, more time for sessions to move | **Unknown** | Thousands | | | |
| 31 | `a0ec98a`: appointments as in run 20 | 0 | 111 | 3.1 | 43 | 2.6 |

Three of these voters cannot start 40,000 in 30 s with either build. In run 12 their shards also lagged by up to 1.8 s, so
running clients failed their health checks, left, and came back as handshakes. In run 17 one shard was stuck for 7 s. Runs 23 and 25
did not recover, and the drill was stopped before its verdict. Run 23 cut off another pair, and so kept the slowest machine.
**Run 31 lost no session, but failed two checks:** besides the late instances, 16,256 of 799,620 watches had not reached their last event when the drill
stopped waiting, which the release's had. The cut was healed during that wait. 23,426 health checks went unanswered, against the release's 3,405. It is one run, and
run 20 differs little from it.

### Other runs

| Run | Build | Workload | Result |
|---|---|---|---|
| 26 | `08afdb6`† | 18,000 with all five endpoints; the leader killed 15 s into the second fleet | Ready p99 2.6 for the first fleet, and 2.0 for the second. No call timed out |
| 33 | `a0ec98a` | `late-store`, with warm caches | Serving 0.9 to 1.9 after the nodes' start. **All ready 32.5 after that,** for a target of 25 |
| 34 | `a0ec98a` | `burst`, with the release's drill | Every check passed. All ready at 38.9. The drill said that a generator may have been the bottleneck |
| 35, 36 | `a0ec98a` | `slow-node`, first fleet only: a follower loses 5% of what it sends; is switched off | Ready p99 0.84; 0.59. No call timed out |

A follower short of CPU or fetching a snapshot, a leader with 850 ms of delay, and the drill's `power-cut` were not run.

Run 11, at `4e5dc39`, had 2,000 clients with all five endpoints, and the leader lost 35% of what it sent for 15 s. It gave way after
2.3 s, and no election followed. **Two clients gave their sessions up,** and 247 calls timed out. With that loss on all five for 25 s,
none gave way, and a leader twice stepped down for want of a majority. In run 21, at `47d90a4`†, the node with the loss was a follower: **one client gave its
session up,** and 19 calls timed out.

Four more attempts never began, for a missed start time, a refused command or a mistake in one, and have no number.

## A second sitting, on separate machines

Three sets of machines, A to C, each of five voters and twenty for the fleet, all of 4 cores, with mutual TLS and 2,000,000 keys. Four more fleet
machines than before kept the slowest share within 1.2 times the median in the last builds' `blip` and `power-cut`, for the second fleet. Runs are numbered afresh, in order, and
all are here. Each began from newly loaded folders or a copy of them, but for runs 8, 9, 11 and 22. A † marks a build without link-time optimization,
and "a branch" one that never landed as it was. Times are in seconds. No session was lost unless a row says so.

Two guesses were wrong. I took a node that serves for one that is warm: it is still loading values, and under a fleet that lasts over 100 s. Runs 10 and 11 began so, and their
first fleets had a p99 of 4.7 and 5.6, against 2.9 in run 3. From run 12 the fleet waits for the load. And I took the voters to be wholly out of CPU: by run 20 a
profile had 12% idle and 57% in the kernel, with the tunnel's share in proportion to packets. Packets stayed at 18,000 to 34,000 a second through every build.

### `blip`, 40,000 Go clients with two endpoints each

| Run | Set | Build | First fleet: ready p99 | After the blip: p50 | p99 | All ready | Timed out | Leadership lag |
|---|---|---|---|---|---|---|---|---|
| 3 | A | A branch†, near `aed4fe6` | 2.9 | 1.3 | 2.8 | 31.8 | 0 | 0.58 |
| 4 | A | The release | 24 | 0.8 | 16 | 38.2 | 15,714 | 5.0 |
| 5 | A | The release, **with the drill's `--go-client 2`** | | 1.4 | 10.5 | 36.3 | 6,753 | 0.98 |
| 20 | A | `1524e43`: its own HTTP/2 framing, among others | 2.1 | 1.0 | 2.1 | 31.7 | 0 | 0.46 |
| 21 | A | `4cca7e4`†; one fleet machine starved | 2.2 | 1.1 | 2.6 | 31.6 | 0 | 0.99 |
| 33 | A | `1121c85` | 1.7 | 0.8 | 1.6 | 30.9 | 0 | 0.49 |
| 42 | C | The release | 18 | 1.4 | 21 | 42.7 | 22,319 | 0.34 |
| 45 | C | `e20683b` | 2.1 | 0.7 | 1.89 | 31.1 | 0 | 0.84 |
| 48 | C | The release | 26 | 4.8 | 35 | 55.5 | 55,203 | 0.46 |
| 51 | C | `e20683b` | 1.8 | 0.8 | 2.09 | 31.3 | 0 | 0.55 |
| 54 | C | The release | 25 | 5.5 | 37 | 54.3 | 79,528 | 2.95 |
| 57 | C | `e20683b` | 1.5 | 0.5 | 1.34 | 30.7 | 0 | 0.39 |
| 75 | C | `75ea3aa`† | 1.7 | 0.9 | 2.10 | 31.0 | 0 | 0.53 |
| 77 | C | `75ea3aa` | 1.3 | 0.6 | 1.45 | 30.7 | 0 | 0.39 |

**The drill's `--go-client` shows the release's collapse, but understates it:** in runs 4 and 5, made one after the other, it had two thirds of the p99
and under half of the timeouts. With its one-connection client the release had a p99 of 1.8 (run 1) and 2.3 (run 40), and no collapse.

### `power-cut`, 40,000 Go clients

The outage is 3 s, as before. "Serving" gives the first node and the last, as the probe saw them.

| Run | Set | Build | Serving | Ready p50 | p99 | All ready | Leaders back | Timed out |
|---|---|---|---|---|---|---|---|---|
| 10 | A | A branch†, **after 30 s without power** | 1.53 to 1.83 | 2.3 | 4.8 | 32.4 | 11.4 | 13 |
| 11 | A | The same | 0.90 to 1.68 | 2.1 | 4.7 | 32.8 | 9.9 | 42 |
| 26 | A | A branch†, from `4cca7e4` | 1.18 to 2.12 | 1.5 | 3.1 | 31.3 | 11.0 | 0 |
| 29 | A | A branch†: checkpoints keep their turns in a load | 1.09 to 1.93 | 1.0 | 2.4 | 30.8 | 10.7 | 0 |
| 35 | B | `1121c85` | 0.91 to 1.04 | 1.1 | 2.5 | 31.6 | 9.3 | 0 |
| 38 | B | The release | 29 to 35 | 26 | 53 | 63.2 | 58 | 202,377 |
| 41 | B | The release, **one machine dark** | 30 | 31 | 62 | 72.2 | 70 | 271,234 |
| 44 | B | `e20683b` | 0.95 to 1.72 | 1.4 | 2.95 | 31.5 | 10.8 | 0 |
| 47 | B | The release | 29 to 30 | 25 | 49 | 56.8 | 54 | 165,476 |
| 50 | B | `e20683b` | 0.83 to 1.80 | 0.9 | 2.19 | 30.7 | 9.9 | 0 |
| 53 | B | The release | 30 to 35 | 25 | 50 | 58.3 | 58 | 168,710 |
| 56 | B | `e20683b` | 1.43 to 2.31 | 1.1 | 2.41 | 31.4 | 10.0 | 0 |
| 62 | B | `63e81c5`, **one machine dark** | 4.04 to 4.48 | 2.0 | 10.0 | 32.2 | 13.6 | 2,862 |

The release's runs fail a check, since 277 to 4,014 of its first fleet were not ready when the power went at 38 s. It logged that it was ready at 20 s, or 23 s with one dark.
Run 32 is void: a fleet machine vanished. What makes the last node late varies: the index (run 10), the last peer's link, or 0.5 to 0.7 s between
learning of the leader and its first entries (run 26).

### `blip` with two followers cut off 6 s in, with the drill's client

All on set A, but for run 71 on B and 72 on C.

| Run | Build | Live sessions lost | All ready, or how many were not at 60 s | Ready p50 | p99 | Renewal p99 |
|---|---|---|---|---|---|---|
| 2 | A branch†, near `aed4fe6` | 0 | 332 not | 3.6 | 39 | 2.5 |
| 6 | A branch†: short passes | 0 | 1,167 not | 5.0 | 41 | 0.48 |
| 18 | The release | 0 | 1,654 not | 13.2 | 53 | 0.38 |
| 22 | `4cca7e4`† | 0 | 1,085 not | 4.3 | 41 | 0.49 |
| 24 | A branch†: three admissions in a pass | 0 | 52.8 | 2.5 | 27 | 0.34 |
| 27 | A branch†: refused clients keep their connections | 0 | 52.8 | 1.9 | 28 | 0.35 |
| 34 | `1121c85` | 0 | 53.9 | 1.7 | 27 | 0.38 |
| 46 | `e20683b` | **44** | 56.1 | 1.1 | 29 | 0.35 |
| 52 | `e20683b` | **34** | 53.9 | 1.6 | 27 | 0.33 |
| 55 | `63e81c5` | **7** | 52.6 | 1.4 | 24 | 0.32 |
| 58 | `1121c85`, as a control | 0 | 51.6 | 1.0 | 22 | 0.31 |
| 70 | `75ea3aa`†: more turns for a late line of handshakes | 0 | 53.9 | 1.7 | 24 | 0.30 |
| 71 | The same | 0 | 58.2 | 1.8 | 31 | 0.47 |
| 72 | The same | 0 | 58.7 | 1.1 | 31 | 0.41 |
| 73 | The same | 0 | 52.6 | 2.3 | 26 | 0.34 |
| 76 | `75ea3aa` | 0 | 43.3 | 1.1 | 15 | 0.31 |

**Sessions were lost in three runs of three between `1121c85` and `75ea3aa`,** in none of seven before, and in none of five after. [two-cut-off.md](two-cut-off.md#sessions-lost-again) has what is known.

### Other runs

| Run | Set | Build | Workload | Result |
|---|---|---|---|---|
| 1, 40 | A | The release | The drill's `blip` | Ready p50 0.40, 0.39; p99 1.82, 2.28 |
| 43, 49 | A | `e20683b` | The drill's `blip`; with the quick start | Ready p50 0.46, p99 1.54; p50 0.09, p99 0.28 |
| 15, 64 | A | The release; `63e81c5` | The drill's `burst` | All ready 38.8; 25.1. Leadership lag 3.3; 0.96 |
| 31, 67 | A | The release; `63e81c5` | The drill's `power-cut` | Serving 23.3; 1.75. Ready p99 42; 2.95. Leaders back 30; 10.6. The release left 29,473 background puts unanswered |
| 36, 60 | C | The release; `63e81c5` | 18,000 with five endpoints | Ready p99 2.34; 0.45. No call timed out |
| 14, 61 | A | The release; `63e81c5` | The same, with the leader killed 15 s in | Ready p99 20; 0.84. Timed out 50,630; 0. On the release two instances never had their watches confirmed, and I did not find why |
| 8, 9 | A | `d10f2ed`† | `slow-node`: a tenth of its CPU; off for the first fleet, and fetching a snapshot under the second | Ready p99 0.47; 0.44 and 0.43 |
| 63, 66 | C | `63e81c5` | The same | Ready p99 0.39 (0.42 for the first fleet); 0.26 and 0.36 |
| 39 | C | The release | `slow-node`: a tenth of its CPU | Ready p99 2.3 |
| 37 | A | The release | `bad-link`: 2,000 clients, and the leader loses 35% of what it sends for 30 s | It went on leading. **83 sessions given up,** 1,517 calls timed out, ready p99 20 |
| 7 | A | `d10f2ed`† | The same | Gave way after 4.9. Ready p99 4.5, leadership lag 7.3, no call timed out |
| 25 | A | A branch†, from `4cca7e4` | The same | Gave way after 2.7. Ready p99 2.7, leadership lag 6.5. One instance's call and 101 background puts timed out |
| 74 | B | `75ea3aa`† | The same | Gave way after 2.4. Ready p99 2.8, leadership lag 4.4, no call timed out |
| 30 | A | The release | `late-store` | All ready 40.6 after the first node served |
| 28, 69 | A; C | A branch†; `63e81c5` | `late-store` | 27.8; 19.5. In run 69 the busiest fleet machines were out of CPU |
| 12, 16, 65 | A; A; B | `d10f2ed`†, twice; `63e81c5` | The Go module, with the leader paused 6 s in | Ready p99 6.1; 3.0, once a node that lost a race was dialled last; 1.8. Leadership lag 4.2; 4.5; 3.7 |
| 13, 59 | A; B | `d10f2ed`†; `63e81c5` | The Go module's `power-cut` | All serving 2.5 in both. Ready p99 1.9; 1.0. Leaders back 11.1; 9.3 |
| 17 | A | `d10f2ed`† | The Go module's `late-store` | All ready 23 after serving. Raced dials filled every node's descriptors for 10 s, and 20,436 reports came of a session in doubt |
| 19 | A | `7eb5278`† | The same, racing later | 45. Clients that were sent away went round all five nodes: 128,981 closed connections |
| 23, 68 | A; B | A branch†; `63e81c5` | The same, once a refused client keeps its place | 15.5; 12.9. In doubt 5,970; 3,679 |

Three attempts missed their start time, and two rounds were stopped to make room for another build. They have no numbers.

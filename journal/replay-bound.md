# A bound on replay

> Area: storage. Status: current. Result: Checkpoints and write credit keep replay within a limit.

## The problem
A start replays the log since the last checkpoint, and three things let that grow. A flood outran checkpoints. The checkpoint's thread,
at niceness 12, ran for 3.5 s and waited 43 s beside busy cores. And during a load no checkpoint could finish, because it needs history sealed,
and a segment holds the values that its changes replaced. A fleet's puts are scattered, so that meant nearly every block.

## Checkpoints during a load

| Option | Verdict |
|---|---|
| Read the replaced values first | 15 s of the fleet's puts name most of 32,000 blocks, so it is the whole load again |
| Pace writes until the load ends | 2 s of replay over a load of 110 s is less than the fleet writes |
| Checkpoint without sealing | A second cut leaves the same gap on every node |
| Rebuild history after a second cut, from the older checkpoint | A second state in memory, and watches wait for it |
| **Seal stubs, and keep the runs that have their values** | Chosen. Readers already knew stubs. It removed the rules for a seal that waits |

The price: such a segment is written twice, runs stay until then, and the restarting fleet shares its cores with checkpoints. So during a load one
begins only two periods behind. A value that rots in a run before it is copied costs its revision on that node. Peers supply whole
revisions, so one with several keys is lost if every node has lost a different one of them.

## Pacing
The rate is the room that is left, over the time from one checkpoint to the next. In the model in `flow/src/sealing.rs` a flood gets at least 70% of what
the limit allows. The floors are a choice: a fleet's restart matters more than a second of replay. With checkpoints of 4 s the model
passes the limit by a third, which my first test had wrongly ruled out.

A thread may not lower its niceness without a privilege, so the gentle work runs on a child thread that ends when a checkpoint is pressing.

## Measured
`cold_start --flood fresh`, on a quiet machine, without link-time optimization. One run of each build, with three cuts, each after 8 s of 1 KiB puts.
The first flood has the machine's own disk. The others have 125 MiB/s, and fall in a load. The three changes were measured together.

| | `ec3240c` | With the bound |
|---|---|---|
| First answer | 3.79, 5.22, 4.88 s | 2.79, 1.77, 1.66 s |
| Thousand puts a second | 105, 22, 4 | 105, 29, 34 |
| Read by the last start | 552 MB | 182 MB |

On separate machines, without link-time optimization, one run each. The earlier runs had it, so they do not isolate this change.

| Outage | Serving | Ready p99 | Calls timed out | Leaders back |
|---|---|---|---|---|
| 3 s, before (2 runs) | 0.88 to 2.75 s | 4.1, 4.7 s | 0 | 12.2, 12.5 s |
| 3 s | 0.90 to 1.68 s; by the logs, 1.20 at most | 4.7 s | 42 | 9.9 s |
| 30 s, before | 1.41 to 1.76 s | 3.3 s | 0 | 10.1 s |
| 30 s | 1.53 to 1.83 s | 4.8 s | 13 | 11.4 s |

Those voters are out of CPU, and checkpoints take a tenth of a core, so they may be the cause of the timeouts. Waiting for two periods also
defeats the members' turns: in both runs all five began within 1.3 s, at the mass expiry, and took 0.6 to 1.1 s. Keeping to the turns during a load would
write twice as many, and was not measured. In one warm blip they began about 1 s apart, but took over 4 s each, so they overlapped too.

The shapes in `docs/node.md` were filled side by side, and then started one at a time. Their tails held 6 to 31 s of the fleet's writes.

## Keeping turns
So turns had two faults: a load put every member's off until one moment, and on busy cores a gentle checkpoint lasted through four of them.

| Option | Verdict |
|---|---|
| Keep every turn during a load | Twice the checkpoints, each sealing history that is written again |
| Slots on the lease clock | That clock is held in just these storms, and stands still when idle |
| Longer turns | The heeded count would trail by more than a period, which the bound on replay does not have |
| **Let every other turn go during a load, and press once the next member's turn comes** | Chosen |

In the model in `cadence.rs`, starts are a second apart and at most two overlap, wherever the expiry and the end of the load fall.
It assumes the times above: a second if pressing, and four if not. The price is that in a storm most checkpoints end at the higher priority.

On separate machines, one power cut each. The builds differ in other commits too.

| | Before | After |
|---|---|---|
| A warm fleet's start: longest checkpoint; most at once | 6.5 s; 4 | 3.6 s; 2 |
| During the load, at the expiry: all five began within; most at once | 1.8 s; 2 | 1.6 s; 2 |
| Calls timed out | 0 | 0 |
| Ready p99 after the cut | 3.1 s | 2.4 s |

So the timeouts had gone before this change, and the model is too kind to a real expiry: the starts are not a second apart.
It is probably more than the period by which the heeded count may trail.

## The roofline of a start
The program, 32 to 48 MB of log and 35 MB of index are 0.65 to 0.75 s of the disk. Replay adds 0.1 to 0.55 s. Three traces of `a0ec98a`:

| Run | Log open | Index in | Ready | Beyond the roofline |
|---|---|---|---|---|
| 3 s outage | 0.22 to 0.41 s | 0.73 to 0.87 s | 0.81 to 1.42 s | Little. The longest tail is last |
| 3 s outage | 0.32 to 0.61 s | 0.79 to 1.01 s | 1.66 to 2.21 s | Peers' links and votes were slow, so there was no leader until 1.6 s |
| 30 s outage | 0.25 to 0.31 s | 1.28 to 1.49 s | 1.41 to 1.65 s | The index takes 1.0 s and not 0.45, probably to get its memory from the host |

A probe then stands in line with new clients for up to 0.55 s. Not tried: smaller stubs, and reading the index while the log opens.

## A single put's p99
Six series of 3,000 puts on a new folder, three runs of each build, alternately. The first series had a p99 of 1.11 to 1.30 ms, against 0.76 to 0.84 for 0.1.0.
The other five had 0.53 to 0.70 ms, against 0.68 to 0.88. So the rise belongs to a new folder's first second, in which it makes its spare segments and its ballast.

## The bound throttled a large fleet
A blip of 100,000 on 25 replicas, on separate machines (`c7ad885`, without link-time optimization), **failed**: ready p99 16.9 s, put p99 11 s, and 4,423 puts
never acknowledged. 0.1.0 had 2.5 s. No core or link was full, and `write_rate_limit_bytes` was set for most of the run. I first blamed the floors. There were two causes.

**A merge stopped sealing for 40 s.** The history thread ran for 6% of that time, in a hundred wake-ups a second. It read each previous value by itself, each read
counted as 32 KiB of the disk's budget, and beside the log's syncs each waited its full 10 ms. No segment or checkpoint could be written meanwhile. The scrub and
salvage read the same way. All three now go through blocks of 1 MiB. For 40,000 changes, `costs.rs` counted 35,101, 134 and 115,254 reads before, and now under 40 each.
Asking the kernel whether a read is cached (`RWF_NOWAIT`) was the other option. It does nothing for a cold segment, and not every file system has it.

**Checkpoints ran back to back,** at 0.3 to 0.7 of a core. By arithmetic 400,000 instances make two periods' work a second, and a checkpoint takes two seconds,
so their ordinary writes are a flood. The period now grows with the fleet, and so does the bound on replay. The count of leases and the index both collapse in
the expiry, so it is the recent peak that counts.

**The log's scrub had the merge's fault,** found by reading. It runs between checkpoints, on their thread, and read each frame by itself, up to 4,096 in a step.
Each read may wait 160 ms, so beside the log's syncs one step could keep checkpoints away for minutes. `scrub_costs.rs` counted 502 reads for 500 frames, and now 2.
A step through a run made one for each block, and now makes one in all. Left: a log segment that the start did not read takes 16 reads, or 2.6 s at worst.

## Five seconds at 400,000

The period grew with the fleet and the limit was five periods, which made 24 s at 400,000. Such a fleet makes about 0.7 s of replay work a second, and a checkpoint takes 1 to 2 s.

| Option | Verdict |
|---|---|
| A period of 1 s, and five of them | Reasoned. Checkpoints would never pause, and each writes an index of about 100 MB |
| **A period of 2 s, and a limit of two and a half** | Chosen. Pacing begins at 3 s, which an expiry reaches, so its floor now grows with the fleet: 200 bytes a second for each lease, twice what a restart writes |

`player --instances 400000 --cores-per-voter 5 --data-value-bytes 1024` at `3810cd1b`, without link-time optimization. One run of each, side by side, with files in memory.

| | Before | After |
|---|---|---|
| Most uncovered work in a blip, on each voter | 5.4, 5.6, 7.6 s | 2.5, 3.0, 3.0 s |
| Ready p99; expiry late | 0.36; 3.0 s | 0.20; 2.7 s |
| With `--power-cut-at 9`: until the slowest voter served | 6.2 s | 3.0 s |
| Most uncovered work in that run | 12.3 s | 3.8 s |
| The checkpoint thread's CPU, in the two runs | 8.9, 6.6 s | 10.5, 10.7 s |

The price is 2.4 times as many indexes, or by arithmetic 20 MB/s more in a blip. A slow disk was not tried. There, and in a flood, the floor lets replay pass the limit if checkpoints take long.
A flood beside a fleet of 100,000 to 400,000 is also paced sooner than it was. A million instances keep their period of 12 s, and their limit falls from 60 s to 30 s.

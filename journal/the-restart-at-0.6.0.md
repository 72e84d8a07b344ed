# The restart on separate machines, at 0.6.0

> Area: performance. Status: current. Result: The Go module's blip takes 0.09 s at p99, a fifth of 0.5.0's time. etcd's client gains little, and no case loses a session.

**The question, written before the machines were borrowed.** Since [the last runs](the-restart-with-one-window-and-attach.md), a join takes one commit, slow nodes defer to quick ones, and credit follows the fleet's size.
None of that has met 40,000 real clients on a real network. Do both kinds still get through a blip, a burst, a power cut with a dark machine and two silent voters, and how do they compare with 0.5.0 on the same machines?
It takes the main job's 25 machines, whose queues, cold disks and withheld cores set those times.

## Method

As in the last runs: five voters and twenty fleet machines of 4 cores, mutual TLS, 2 GB, disks of 125 MiB/s and 3,000 operations a second, and no link-time optimization.
etcd's client had two endpoints. The new module had patient views, which 0.5.0's lacks. The *usual* p99 is that of the median fleet machine. **No run lost a session or failed a check.**
A *power cut* killed the nodes' processes and emptied the page cache, and nodes and fleet started together 3 s later. The machines did not reboot.

The first set of machines ran the code of `9e1f69f9`, once each. The second ran `feb28ea9`, whose blips alternated with those of `25792395`.
Two changes in `feb28ea9` were taken out afterwards: three quarters of write credit divided by demand, and more admissions in a long pass.
The hosts withheld up to 0.7 of a voter's cores in the blips, and 1.2 to 1.4 in one power cut and the first set's stock burst. They withheld up to 2.3 of a fleet machine's.

## Results

| Workload | Figure | `25792395` | `feb28ea9` | First set | Target |
|---|---|---|---|---|---|
| Blip, etcd's client | Usual p99, s | 1.99; 1.25 | 1.40; 1.25; 1.10 | 0.72 | 0.5 |
| | True p99, s | 2.29; 1.50 | 1.84; **11.2**; 1.45 | **13.2** | |
| | A put's median, ms | 47; 40 | 40; 31; 32 | 31 | 15 |
| | Leadership lag, s | 0.65; 0.43 | 0.48; 0.53; 0.40 | 0.31 | |
| Blip, module | Usual p99, s | 0.41; 0.67 | 0.091; 0.086; 0.126 | 0.178 | 0.1 |
| | True p99, s | 0.56; 0.68 | 0.101; 0.109; 0.127 | 0.193 | |
| | A put's median, ms | 25; 26 | 13; 12; 10 | 12 | 15 |
| | Leadership lag, s | 0.31; 0.29 | 0.27; 0.23; 0.32 | 0.36 | |
| Burst, etcd's client | All ready, s | | 34.6 | 20.6 | 25 |
| Burst, module | All ready, s | | 11.8 | 12.4 | 15 |
| The same, with JSON-like records | | | 11.7 | | 8 |
| Power cut, etcd's client; module | Usual p99, s | | 3.3; 1.45 | | 1.2 |
| The same, one machine dark | | | 2.7; 1.42 | 2.9; 2.1 | 1.2 |
| Two followers silent for 30 s, module | Usual p99, s | | 1.22 | | 1 |

**The two true p99s over 10 s were single fleet machines,** which is a twentieth of the fleet. Each needs about 1.8 cores for etcd's clients, and had 2.1 or 2.2 of its 4 withheld.
In 0.5.0's runs the worst machine lost 1.2 and 1.7, so these runs do not show whether it would have done better.

In the first set's power cuts my script started each node up to a second late, and so did that of the earlier runs. The second set's starts were on time, so **that gain is the script's.**
With two voters silent no session was in doubt, and the lag was 2.05 s. 28% of the background puts timed out, since they go through etcd's client with all five endpoints. After a power cut the lag was 4.5 to 5.0 s.

## Where the time goes

The second set, and the run with the median usual p99. The report gives the 99th percentile and not the 90th. The limits are those counted for these machines.

| | Blip, etcd's client | Blip, module | Burst, etcd's client | Burst, module |
|---|---|---|---|---|
| Limit | 0.11 s for a start | 0.025 s | 18 s for all | About 10 s, at 70 MB/s |
| Half were ready after; 99%; the last | 0.49; 11.2; 16.8 s | 0.027; 0.10; 0.24 s | 11.8; 33.7; 34.6 s | 4.8; 10.8; 11.8 s |
| The median voter's shards ran; waited for a core | 1.2; 1.9 cores | 0.76; 0.94 | 1.1; 1.7 | 0.7; 1.1, over 30 s |
| Its machine was busy; was withheld | 3.0; 0.3 | 2.5; 0.1 | 2.9; 0.4 | 2.2; 0.2 |
| It sent, in packets a second | 28,800 | 8,600 | 30,800 | 13,900 |
| Why the last were last | One starved fleet machine | The slowest fleet machine's p99 was only 0.13 s | One fleet machine: the median one's p99 was 21.2 s | The admission queue |

## What stands in the way

1. **etcd's unchanged client gains little in a blip:** 1.1 to 1.4 s against 1.25 to 2.0. Its start is about 40 trips in a row, and its [packets](packets-of-a-stock-blip.md) are twice what this network carries without a queue. A voter sends as many as under 0.5.0. The module's are a third.
2. **A power cut's time is the nodes' start.** They served after 1.2 to 1.7 s, which is the target itself. In one log: 0.3 to 0.7 s to read the folder, 0.3 to 0.4 s until the node took part, and 0.3 s for the election and the catch-up.
   The module's p99 was under 0.8 s from the third second on with a dark machine. etcd's clients never worked off the backlog, since the links are full at the ramp's own pace.
3. **With two voters silent, three carry the fleet.** The p99 was 1.3 to 1.6 s in the 4 s after the fault, and again over 1.4 s in the last 6 s of the ramp. Over the ramp the two followers had 2.9 of 4 cores busy.
4. **JSON-like records halve the bytes and gain nothing,** so bytes do not set the module's burst. What does was not traced.

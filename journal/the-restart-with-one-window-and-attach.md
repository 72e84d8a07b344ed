# The restart on separate machines, with one window and Attach

> Area: performance. Status: superseded. Result: Bursts take a half to a quarter of the time on sound machines, and no fault cost a session. A starved voter now sets the tail.

[Later runs](the-restart-at-0.6.0.md) replace these figures, except those with a starved voter.

**The question, written before the machines were borrowed.** Admission, placement, paced rounds, longer leases and `Attach` each pass on one machine.
Do 40,000 real clients of both kinds now get through a blip, a burst, a power cut with a dark machine and two silent voters, and where does the time go then?
Only the main job's 25 machines have the queues, the cold disks and the withheld cores that set those times.

## Method

Five voters and twenty fleet machines of 4 cores, mutual TLS, and disks of 125 MiB/s and 3,000 operations a second. No link-time optimization. etcd's client had two endpoints.
The new module had patient views unless marked; 0.5.0's has none. The *usual* p99 is that of the median fleet machine. Each figure is one run. **No run lost a session or failed a check.**

A *power cut* killed the nodes' processes, emptied the page cache, and started nodes and fleet together 3 s later. The machines did not reboot, so it does not show the wait for a fourth voter.

| Mark | Machines | Build | Stored |
|---|---|---|---|
| ¹ | The first set. The hosts withheld up to 0.6 of a voter's cores | `a2547ae3` | Nothing |
| ² | The same | About `4b73b7fb` | 2 GB |
| ³ | The second set, while **2.2 of one voter's 4 cores were withheld** | `24f8cc04` | 2 GB |
| ⁴ | The same, with 1.7 to 2.1 withheld | `15e8d9fd` | 2 GB |

## Results

| Workload | Figure | `25792395` | New | Target |
|---|---|---|---|---|
| Blip, etcd's client | Usual p99 | 1.90³; 2.33⁴ s | 0.78¹, 0.97¹; **2.37³**; 1.68⁴ s | 0.5 s |
| | A put's median | 57³; 54⁴ ms | 32¹, 33¹; 39³; 41⁴ ms | 15 ms |
| | Leadership lag | 0.62³; 0.76⁴ s | 0.32¹, 0.35¹; **2.2³**; 0.61⁴ s | |
| Blip, module | Usual p99 | 1.49³ s | 0.15¹; 0.18², 0.18²; 0.84³; 0.73⁴ s. Not patient: 1.15³ s | 0.1 s |
| | A put's median | 42³ ms | 9.7¹; 12², 12²; 14³; 25⁴ ms. Not patient: 27³ ms | 15 ms |
| Burst, etcd's client | All ready | 47.4² s | 23.1¹; 45.4³; 40.6⁴ s | 25 s |
| Burst, module | All ready | 46.3² s | 12.6¹; 12.5³ s. With JSON-like records 11.2³ s | 15 s; 8 s |
| Power cut, etcd's client | Usual p99 | 3.2 s, while no voter was starved | 3.2³ s | 1.2 s |
| The same, one machine dark | | | **18.7³** s; the module 2.9³ s | 1.2 s |
| Two followers silent for 30 s, module | Usual p99 | | 0.54³ s, none in doubt. The starved voter was one of the two | 1 s |

The true p99 was within about a tenth of the usual one in each blip after the first fleet. With two voters silent, 28% of the background puts timed out. They go through etcd's client, which has all five endpoints.

The first build ended dead leases **16 s late** after the module's blip, since it took single repeated packets for strain. Later builds had a lag of 0.24 s.

## Where the time goes

The limits are those counted for these machines. The report gives the 99th percentile and not the 90th.

| | Blip, etcd's client¹ | Blip, module² | Burst, etcd's client¹ | Burst, module¹ |
|---|---|---|---|---|
| Limit | 0.11 s for a start | 0.025 s | 18 s for all | About 10 s, at 70 MB/s |
| Half were ready after; 99%; the last | 0.39; 0.80; 1.5 s | 0.035; 0.18; 0.44 s | 12.7; 22.6; 23.1 s | 5.6; 10.4; 12.6 s |
| A voter's shards ran; waited for a core | 1.1; 1.7 cores | 0.75; 1.0 | 1.3; 1.9 | 0.8; 1.4, over 20 s |
| Its machine was busy; was withheld | 2.9; 0.2 | 2.6; 0.1 | 3.1; 0.4 | 2.6; 0.2 |
| It sent | 25,400 packets a second | 8,900 | 35,000, and up to 90 MB/s | Up to 110 MB/s |
| Why the last were last | [The network's queue](packets-of-a-stock-blip.md) | Seconds with the global key's change or the mass expiry, it seems | The line | The line |

## What stands in the way

1. **A starved voter keeps clients that cannot say that they move.** In the stock burst³ it stopped for 20 s and asked for 15,000 moves, but 5,000 still waited there when others had no line.
   It then took clients again, and needed 25 s for them. In the module's blip³ it kept a full share of the packets, and the p99 was five times that of the other machines' runs.
   In the stock blip³ it sent nearly three times the bytes that it did under 0.5.0, and both the p99 and the lag were worse. In the second pair⁴ both were better.
   With a dark machine as well, some of etcd's clients had no other node, and took 19 s.
2. **A power cut's time is the nodes' start:** they served after 1.5 to 2.6 s from cold disks, and the starved one after 5 to 8 s. The clients of those seconds are then a backlog.
3. **The module's p99** is 50 to 80 ms in most spans of 2 s, and 120 to 340 ms in the others. A join takes two commits, and waits for the state's lock during an expiry.
4. **A burst with JSON-like records is hardly quicker,** so bytes no longer set it. That was not traced.

# A cheap test of scale

> Area: testing. Status: current. Result: Plays a fleet's writes against real voters, with no client connections.

A real fleet of 400,000 takes several hundred cores ([tenfold.md](tenfold.md)), and the apply benchmark has no consensus, credit, lease clock or faults. [The player](../docs/internals/testing.md#the-player) lies between them. Nothing was changed for speed, so these runs are the baseline.

## Where the player runs

| Option | Verdict |
|---|---|
| Inside a voter, as a prototype did | Its record dies with that voter, and its CPU and memory count as the voter's. Not built |
| As a replica | It must apply every write, so it needs a voter's cores, and its own lag would be in every figure. Not built |
| **In its own process, over Unix sockets** | Chosen. Any voter can be killed. At 1,000,000 the player took 0.7 of a core and 0.7 GiB, and its relays 0.3 of a core inside the voter |

Each simulated front end runs the shipped `Credit`, so a change to credit shows. Leases' ends are found by two look-ups for each, which took 0.03 of a core. Reading 1.7 million deletions a second from history was not tried.

## Today's failures

Single runs of `8eda11c`'s store, without link-time optimization. **The machine was busy:** the runs had six of a virtual machine's 32 cores, under a load average of 94 to 102, with compilers on the same cores at idle priority. Steal was not recorded. Files were in memory and data values had 64 B, unless a row says otherwise.

| Instances | Voters × cores | Also | Ready p50; p99 | Late | Puts unacknowledged | A voter's peak memory |
|---|---|---|---|---|---|---|
| 400,000 | 1 × 5 | | 0.01; **0.31 s** | **1.8 s** | 0 | 1.7 GiB |
| 1,000,000 | 1 × 4 | `--threads 2` | 5.6; **11.4 s** | **35 s** | 256,441 | 3.6 GiB |
| 400,000 | 3 × 1 | | 0.34; 9.9 s | 23 s | 85,949 | 2.1 GiB |
| 400,000 | 3 × 1 | `--auth --limits --kill-leader-at 6` | 3.6; 15.4 s | 40 s | 346,879 | 2.3 GiB |
| 400,000 | 1 × 5 | 2 GB on a shared disk, `--power-cut-at 10`. **Replay took 6.6 s** | 0.17; 7.7 s | 9.4 s | 135,911 | 3.8 GiB |
| 1,000,000 | 3 × 1 | **Stopped** 75 s after the blip, when processes and files passed the 27 GB that I could use | 797,710 had started | Unfinished | | |

The targets, for three voters, are 0.1 s and 0.3 s at 400,000, 1 s and 1 s at 1,000,000, and 5 s for the replay. Every finished run passed every check, and none found the player to be the bottleneck.

The rows with one voter agree with the prototype's 0.3 to 0.6 s and 1.5 to 2 s at 400,000, and are worse than its 6 s and 22 s at 1,000,000. There apply ran for 41 s of 43.
The rows with three voters show only that one core each is too few: apply waited for a core for about as long as it ran. **A baseline for three voters still needs about 24 idle cores.**

## The checks can fail

Tests feed each check a wrong answer. One bug was also planted in a copy of the store, which ended leases 400 ms sooner, or 250 ms before their TTL. The player found all 2,000 of them early, and exited with 1.

## A wrong guess

The relays first ran at the priority of the server's shards. At 1,000,000 they then waited 35 s for a core, and only 70% of the leases were probed in time. They stand for links from replicas, so they now have the consensus thread's priority. They waited 5 s, and every lease was probed.

Those first runs also give an idea of the noise: 0.19 s and 0.75 s for the first row, 12.8 s and 33 s for the second, and a replay of 3.0 s.

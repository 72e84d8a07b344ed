# The finds about memory, at ten times their load

> Area: performance. Status: current. Result: Runs each memory bug's script with ten times its clients or keys.

Each find's script ran with ten times its clients or keys, against nodes under `ulimit -d` of 3 GiB, which a node takes for 2 GiB of memory. Beside each
node a bystander renewed an 8 s lease once a second, and read the metrics. These are single runs of release builds, on two or three cores of a machine whose load was 60 to 500.

| Find | Load | Peak resident MiB | The budget's metric, at most | Longest gap between renewals | Outcome |
|---|---|---|---|---|---|
| api-1 | 1,000 transactions that keep 100 MiB each | 400 | 1 | 2.4 s | All but one are refused |
| api-3 | 3,000 slow watchers, from the disk | 126 | 26 | 1.0 s | All are served |
| | 9,000, live (before the fixes below) | 378 | 36 | 2.9 s | All are served |
| | 900, live, of 2,000,000 keys | 1,080, of which the store 548 | 218 | 1.8 s | All are served |
| front-1 | 1,000 slow watchers, from the disk | 186 | 60 | 1.0 s | Delay |
| | 10,000, live | 311 | 29 | 1.4 s | Delay |
| | 100, of 476 MiB | 719 | 580, in a seat | 1.1 s | Delay |
| front-2 | 1,000 old lists of 47 MiB | 469 | 229 | 1.1 s | Delay, and 297 refusals |
| front-6 | 30,000 Leader calls | 94 | 87 | 1.0 s | 28,273 refusals |
| | 30,000 Observe calls | 304 | 55 | 1.0 s | 5,424 refusals |
| front-7 | 5,000 connections with unread renewals | 500 | 206 | 3.5 s | 403 are cut off |
| front-10 | 9,000 fast watchers | 452 | 53 | 1.8 s | No session ends |
| | 900, of 5,000,000 keys, on nodes of 4 GiB | 2,488; the other nodes 2,100 | 543, in a seat | 1.3 s | No session ends |
| front-13 | 400 connections ask for 131,072 watches each | 639 | 0: watches have their own limit | 2.3 s | 1,443,338 are granted |
| storage-9 | Three replicas at once | 907; the replicas up to 1,218 | 1 | 1.1 s | The voter stays up |

No node crashed. storage-9 ran at three times its load, and not ten, for want of disk. Also, 14,000 connections to a node of 1 GiB stopped at its limit of 12,288.

## What failed at first

| How it showed | Fix |
|---|---|
| front-10 and the live case of front-1 cost bystanders their sessions. In one run of front-10 the term also rose | [Long messages take turns](bugs/serving/long-sends-crowd-out-renewals.md) |
| front-6 counted 447 MiB for one connection, and its Observe calls took six times what they counted as | [Both are counted and bounded](bugs/serving/unbounded-connections-and-calls.md) |
| Beside front-2, `/metrics` did not answer for 40 s: it waited on the workers behind every list | It has a place of its own in their order, and took at most 4 s. The test is `a_short_read_passes_a_thousand_catch_ups_but_a_thousand_do_not_starve_them` |

In one of api-1's two runs, at a load of over 100, all three nodes fell behind for about 2 s and ended their streams of renewals. No session ended, and there was no election.

The metric is of buffers. The rest of a node's growth is its connections, calls and watches, history's caches, and the events of the deletion itself.

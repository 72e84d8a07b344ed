# One budget for the disk

> Area: storage. Status: current. Result: All I/O shares three quarters of the disk's measured speed, by priority.

## The problem
Writers slept 1 ms after each 128 KiB, whatever the disk. That is 100 MB/s: all of a cloud volume, and a
tenth of a local one. Reads were not paced at all. Once values load behind a serving node, 2 GB of reads
share the disk with the log: in the prototype a 64 KiB read took 110 to 180 ms beside a plain loader, and 0.3 ms
beside one at three quarters of the disk's speed without read-ahead. But the prototype was told that speed.

## Options
Only the last was built. The others fell to argument.

| Option | Verdict |
|---|---|
| A flag for the disk's speed | Wrong by default on most disks |
| `ioprio` | The queue is in the hypervisor or the throttle, where no priority reaches. Real-time priority for the log did not help in the slow blips either |
| Rest for a third of the time that each read took | A volume with an allowance answers at once until that is spent. So this settles at 100% of it, with the log waiting for tokens |
| Back off when the log's sync slows | Needs a log that is busy, and a baseline that a shared disk does not have |
| **Measure the rate while bulk work fills the disk, and run at three quarters of it** | Chosen. It is how BBR paces a link |

One debt, with an allowance for each class, gives the order of service without a queue or a thread. So the
same pure code runs in `MemDisk`. The class belongs to the thread, because one run is read by the loader, the
scrub and waiting clients. A parameter would have passed through every reader of blocks.

Bytes and operations are one currency, with an operation worth at least 32 KiB. Two rates cannot be told apart
from one saturated window. The speed is measured on the present mix, so a wrong exchange rate corrects itself.

## What it gains by itself
In simulated time (`storage/tests/budget.rs`), 30 s of a loader beside a sync every 2 ms, which takes 0.2 ms on an idle disk:

| Disk | Loaded | The sync's p95 | Its median beside an unpaced loader |
|---|---|---|---|
| 60 MiB/s | 28 MiB/s | 0.2 ms | 2.2 ms |
| 125 MiB/s | 77 | 0.2 ms | 1.9 ms |
| 500 MiB/s | 213 | 0.2 ms | 0.3 ms |

The syncs themselves take 16 MiB/s of the budget. The model's queue is first come, first served, with one read in it. Linux's throttle releases in slices of up to 100 ms, so it is harsher.

## Two wrong guesses
I began at 125 MiB/s and doubled each quarter second until the disk queued. On a throttled real disk the
queue came just as the node began to serve, and the first read of a value waited 0.2 s. But a start has
already filled the disk, with its log and index. Those reads now count as the first measurement.

I then let the speed creep up, so that it met the disk's limit about every 10 s. That loaded 107 MiB/s in the model, with
the same p95. On separate machines, with a Go fleet of 40,000, each meeting delayed renewals by 400 to 900 ms, and thousands of calls piled up.
So a measured speed is now a ceiling for a minute.

## Left as it is
The search for a faster disk still fills it for a window or two about once a minute of lasting background work.
Strict priority is broken by a longest wait for each class, so under a flood the budget is exceeded rather than a checkpoint starved.

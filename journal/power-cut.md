# Where a power cut's seconds went

> Area: storage. Status: current. Result: Loading values gives way to the fleet that is starting.

[cold-start.md](cold-start.md) and [starting.md](starting.md) made a node serve early. This is the fleet that then starts beside it:
40,000 Go instances, five voters of 4 cores on separate machines, 2 GB, mutual TLS, disks of 125 MiB/s.
The outage lasted 3 s. Each row is one run, and the first two and the warm one had link-time optimization, which the others lacked.

| Build | Ready, by the nodes' logs | Ready p99 | Calls timed out | Leaders back | Loader's CPU in 32 s |
|---|---|---|---|---|---|
| `9a33ee2` | 1.02 to 1.53 s | 11.6 s | 5,214 | 13.7 s | 6 to 8 s |
| `f10134c`: the disk's speed is a ceiling, and admission is newer | 0.79 to 1.30 s | 6.2 s | 180 | 14.6 s | 3 to 7 s |
| **Loading gives way** | 0.92 to 1.15 s | 5.2 s | 0 | 14.6 s | 3 s |
| The same, retransmitting sooner; an election fell into it | 1.01 to 1.57 s | 7.6 s | 389 | 17.3 s | 3 s |
| Loading gives way, after an outage of 30 s | 1.28 to 2.09 s | 3.9 s | 0 | 10.5 s | |
| A warm blip | | 2.3 s | | 8.1 s | |

## Until a node serves

| Until | Step |
|---|---|
| 0.15 s | The program is read |
| 0.25 to 0.45 s | The log's tail |
| 0.7 to 0.9 s | The index, and beside it the peers' links and the election |
| 0.1 to 0.75 s more | Replay, by the length of the tail |

The fleet's probe saw a node up to 0.8 s after its log did. I take that for the line in which every new client stands, but did not trace it.
In the first run, two nodes also spent about a second of a core merging history, in the disk's most urgent background class.
History now merges nothing during a load. Halving `checkpoint_work` should save 0.2 s on the slowest node. It would also double the
4 s of CPU that checkpoints take in a warm blip, a tenth of what clients get, so I left it and did not run it.

## The loader

The voters are out of CPU in a blip, and the loader outranks the clients' threads because it takes the state's lock. It took 7 s of their 40.
Values that the fleet waited for were no part of it: the threads that fetch them used under 0.05 s. The loader now rests 10 ms after each
256 KiB while the node is not serving, or a crowd is starting. A lower priority was the other option, but a starved thread would hold the lock.
A full stop would let history fill, since nothing is sealed until previous values are in. The price is a load of about 55 s instead of 40.
The two changes were measured together.

## Stalls of the network

In every run with a short outage, round trips between *all* peers rose from 15 ms to 100 to 300 ms for one sample, every 2.3 s or so. No log sync was slow.
A node that is silent for 0.3 s holds the lease clock, and it was held for 3 to 4 s. That is the whole of the leaders' gap. The dead instances stay in every list for as long, which is part of the p99.

| Guess | Test | Result |
|---|---|---|
| Reading at the disk's limit stalls a virtual machine. The stalls did coincide with the fastest reads | The gentle loader, at 17 MB/s | Wrong. Idle cores let the loader read faster, not the reverse |
| A lost packet waits 200 ms to be sent again | `TCP_RTO_MIN_US` of 20 ms on peers' links, committed and reverted | Wrong. The stalls stayed, and the link dropped nothing |
| The machine hands freed memory back to its host | An outage of 30 s | It fits: see below |

The stalls ended 17 to 19 s after the start in all four runs, whatever the build did, and a warm blip has none. These machines lose power
by having their programs killed and their caches dropped, which frees more than 4 GB at once. Linux reports free pages to the host in
passes 2 s apart, and the host may serve the network from the thread that takes them. So the same binary was run with an outage of 30 s,
for the memory to be gone before anything starts. There was no stall, the clock was never held by more than 50 ms, and the p99 and the leaders met
their targets. The stalls are therefore an aftermath of how these machines are cut. I did not watch the reporting itself.

That run served later. The index took 0.8 to 1.1 s instead of 0.4, probably because every page then had to come from the host again,
as it would after a real boot of such a machine. The two nodes with the longest tails replayed for 0.75 s more. So **serving within 1.5 s is not
met reliably.** What is left to try is huge pages for the index's stubs, and a shorter tail.

## Replay's bound

Write credit could grant a rate for checkpoints as it does for sealing. To hold replay to 1.5 s it would have to cut a flood by about 40%, by
arithmetic, and stop writes during a load, when no checkpoint can finish. [replay-bound.md](replay-bound.md) has what was built later.

Checkpoints of 35 s were once seen while filling the `aged` shape on a machine with six times more work than cores. On one half as busy the fill finished,
and the node answered after 1.46 and 1.15 s. The likely cause is the thread's niceness of 12. With twelve busy loops on its four cores, in a flood
of 1 KiB puts, it ran for 3.5 s and waited 43 s for a core; without them, 5.4 s and 10 s. The restart after that flood served in 3.4 s, against 2.4.

## Faults aimed at runs

In one of the first three runs of `damage-run`, `cut-loading` and `cut-merging`, a node that had lost a run hung for good.
A question between peers could hold 4 KiB, about a hundred keys, and peers hung up on a longer one. The simulator and the node's own tests call peers without a socket, and the
tests of real nodes damaged single values. The limit is now 16 MiB, and `a_node_that_has_lost_its_runs_fetches_every_value` fails without that.

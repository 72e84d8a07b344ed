# One idle link made four full voters send their clients away

> Area: overload. Status: current. Result: A voter sheds clients for late links only if half of the others are well linked. A burst beside a starved voter still causes an election, and can cost sessions.

**Found by** `starved-burst:etcd` of [the benchmark](../../saturation-benchmark.md), whose lost sessions were first blamed on [the rules for slow nodes](../../slow-nodes.md).

**Cause.** After 4 to 6 s, the calls that wait in line time out and are repeated, and four voters' links overflow together. The fifth is short of CPU, so its link has room.
A round trip between two full links takes 400 ms, and one to the fifth half of that. So each of the four found a majority very late and one peer well linked, and took itself for the bad one.
They refused 1,300 to 2,900 calls a second, on links that dropped 3,000 packets a second. The leader gave way, which took up to 2.3 s. etcd's client gives a first renewal 5 s.

**Fix.** One well-linked peer no longer suffices to shed: it takes half of the other voters. With three voters nothing changes.

Sessions lost of 2,000, in runs of 12 s on 4 cores of a very busy machine. The first four builds took turns, and the last ran afterwards. Five runs in which two benchmarks shared the cores are left out: both old and new builds lost 3 to 24 in them.

| Build | Each run |
|---|---|
| `12a4816d` | 5, 0, **216** |
| With the rules for slow nodes | 63, 16, 0 |
| The same, but begun clients keep their slots | 0, 10, 0 |
| That, with the old deference, and nobody sent back | 56, 0, 1, 0 |
| **With those rules and this fix** | 0, 1, 0, 0, 9, 17, 3 |

The runs vary too much to rank the builds, or to prove a gain. They do show that the collapse is older than those rules, and happens without them. On 6 cores,
`12a4816d` and `7a3c1338` each lost none in three runs: the generator's lack of CPU is part of the case.

**What is left.** A peer's claim to be well linked lags the overflow by some beats, and often two links still have room. So voters still shed for a while in most runs.
The leader still gives way to a single well-linked voter, even the starved one, so elections remain. Asking for half there too was not tried.

**Test:** the story `voters_whose_links_are_all_full_but_one_shed_nobody`.

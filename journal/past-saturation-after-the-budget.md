# Past saturation, after the clients' budget and riding events

> Area: performance. Status: superseded. Result: The Go module no longer feeds an overload. etcd's own client gains nothing yet.

`25792395` and `a88f251f`, each with its own Go clients, on [the benchmark of small machines](saturation-benchmark.md). The drill was the newer one for both.
They ran alternately, three times each with seed 1, without link-time optimization, on a machine of 32 cores that ran nothing else. Six cases ran at a time, on 5 cores each.
The host withheld 4 to 25% in the first pair, and under 1% afterwards but for one run. No run gave a wrong answer.

| Case | Figure | `25792395` | `a88f251f` | Target |
|---|---|---|---|---|
| Too many for the links, module | Sessions lost | 12; 122; 72 | **0; 0; 0** | None |
| | Goodput, a second | 31; 23; 26 | **43; 42; 41** | The stock client's |
| | Dials for each instance | 10.9; 15.8; 13.2 | 2.6; 2.8; 2.6 | |
| The same, dial options | Sessions lost | 15; 6; 240 | 0; 6; 6 | None |
| | Goodput | 18; 17; 15 | 30; 27; 28 | The stock client's |
| The same, etcd's client | Sessions lost | 0; 0; 0 | 0; 1; 0 | |
| | Goodput | 30; 29; 29 | 29; 28; 28 | |
| Two voters silent, module | Never ready | 176; 219; 332 | **0; 0; 0** | |
| | Ready p99 | Never | 3.6; 6.6; 2.5 s | 1 s |
| | Dials for each | 20; 25; 23 | 2.0; 2.1; 2.0 | |
| Burst, module | All ready | 36; 27; 29 s | 24; 20; 24 s | 15 s |
| Burst, etcd's client | All ready | 41; 37; 34 s | 40; 36; 35 s | 25 s |
| Blip, module | Ready p99 | 1.08; 0.30; 0.29 s | 0.40; 0.29; 0.37 s | 0.1 s |
| Blip, etcd's client | Ready p99 | 1.82; 0.94; 0.94 s | 1.34; 1.09; 0.98 s | 0.5 s |
| | Packets for each instance | 283; 330; 335 | 285; 306; 304 | |
| Three weak links, etcd's client | Lost, of 1,200 | 317; 281; 351 | 304; 297; 338 | 24 |
| The same, module | Lost; ready p99 | None; 0.46, 0.34, 0.39 s | None; 0.63, 0.86, 0.77 s | None |
| All links weak, etcd's client | Lost, of 1,200 | 233; 317; 483 | 265; 339; 269 | 24 |
| Single cores, drill | All ready, none lost | 71; 44; 37 s | 49; 48; 38 s | Finishes |

- **The gains are the clients'.** Every case with etcd's unchanged client is within its noise, or slightly worse: its goodput on full links fell by 4% in all three pairs.
  The server still has every one of its old ways to send a client away, and no lease is lengthened.
- The budget has a price. With three weak links the module leaves a weak node later, and its p99 doubles.
- **A burst causes an election,** in 5 of 6 runs before and 4 of 6 after. That is load alone, which must not. These voters have a fifth of a core by a quota that stops
  all their threads at once, so consensus cannot outrank the shards. It was not traced further, and no burst on separate machines had one.

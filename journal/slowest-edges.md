# Why the last starts of 400,000 are last

> Area: performance. Status: current. Result: The slowest edges lose a core or more to their hosts, and answer two to three times as late. As many of the clients' machines are as starved, and the runs cannot tell the two apart. Nothing was changed.

From the samples of two stock runs in [400,000 instances on edges](tenfold-on-edges.md), as means from 13 to 30 s into the blip, which leaves the fault and the expiry out. The edges have 4 cores, and 48 were alive.

| Run | Edge | Cores withheld | Shards waited for a core | Call delay | Oldest in line | Deference | Connections |
|---|---|---|---|---|---|---|---|
| C | The median | 0.16 | 1.23 | 22 ms | 0 | 0 | 6,148 |
| C | The longest line | 1.53 | 1.78 | 56 ms | 0.36 s | 0.39 s | 4,115 |
| C | The most withheld | 1.57 | 1.97 | 57 ms | 0.16 s | 0.32 s | 3,022 |
| G | The median | 0.05 | 1.21 | 26 ms | 0.02 s | 0 | 6,086 |
| G | The longest line | 0.35 | 2.02 | 49 ms | 0.30 s | 0.22 s | 4,753 |
| G | The latest calls | 0.98 | 1.93 | 77 ms | 0.11 s | 0.77 s | 5,547 |

- **They lack CPU, and have no more work than the others.** They sent fewer packets than the median edge, or about as many. An edge's wait in line correlates with its withheld CPU at 0.6 on C and 0.5 on G. Even the median edge's shards wait longer for a core than they run.
- **The line is the smaller part.** A stock start makes about 25 round trips in turn. At 49 to 77 ms each that is 1.2 to 1.9 s, against 0.6 s on the median edge. With the line and the deference it comes to 1.7 to 2.8 s, near the p99 of most of those seconds. This is a sum of means, and no start was traced.
- **Placement helps, but not enough for a p99.** These edges had 9 to 51% fewer connections than the median. One edge still takes 1 to 2% of the starts.
- **The clients' machines are as unequal.** Of 80, with 3 cores each, five on C and four on G lost a core or more. The drill's report does not split ready times by edge or by generator, so the edges' part of the tail is not known.

**Not tried.** Deferring sooner than at a fifth beyond the others' median delay. The deference is already part of these starts' time, and the gain could not be checked without the same machines.

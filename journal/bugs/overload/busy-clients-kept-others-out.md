# Clients that never pause keep others out

> Area: overload. Status: current. Result: Open. On a shared core, about 100 of 500 such clients wait over 15 s. A rule that let them in doubled a starved shard's renewal times, and was taken back.

**How it showed.** A node shares its core with three busy programs. 500 of etcd's clients connect, and each keeps swapping one key. After 15 s, 86 to 122 had no answer, in five runs of five. etcd 3.7 answered all.

**Cause.** Not the window, which [had been mended](../../one-window.md) and stood half empty: 29 of 58 slots were in use while 269 clients waited. A later rule admits one client in a pass of over 40 ms, so that passes stay short. But these clients keep the passes long after their starts have ended, so the pace stayed at 15 a second.

**What was tried** ([the patch](../../patches/admitting-beside-busy-clients.patch)). Each client that is still busy when its 2 s run out earns the queue one more admission, up to the usual three in a pass. None is used while deliveries are overdue.

| Option | All 500 served | A running client's longest wait in `TestStormIsServedAFewAtATime`, in answers to others. Its limit is 8,000 |
|---|---|---|
| Before | 0 runs of 5 | Median 1,100, in 20 runs. The worst was 7,922, on a very busy host |
| Admit three unless deliveries are overdue | 4 of 4 | Median 3,400, in 6 runs. One failed, at 9,989 |
| One more for each that outstays its slot | 6 of 6 | Median 1,100, in 20 runs. The worst was 2,516 |

With the last rule, a newcomer that arrived after 8 s waited 2.3 to 3.8 s for its first answer, and 0.3 to 0.5 s on etcd.

**Why it was taken back.** It cannot tell a client that never pauses from a start that is merely slow. On a starved shard every start takes over 2 s, so each admission earns another, and more are admitted the slower the shard is. Overdue deliveries stop that, but a fleet without watches has none.

One node shared its core with three or seven busy programs. 30 running clients each timed a renewal every second. Then 1,000 of etcd's clients came at once. Each opened a session of 8 s, and made five chains of 27 transactions that compare 1,000 keys. The builds were `9e1f69f9` with and without the patch, alternately, for three runs of 25 s each on a busy machine.

| Busy programs | Figure | Without | With |
|---|---|---|---|
| 7 | Renewals, p99, s | 0.68; 0.82; 0.85 | 1.70; 1.42; 1.94 |
| | Began | 230; 177; 176 | 231; 241; 187 |
| | Finished | 166; 101; 115 | 109; 102; 80 |
| 3 | Renewals, p99, s | 0.67; 0.78; 0.40 | 0.57; 0.69; 0.80 |
| | Began | 546; 347; 348 | 562; 436; 422 |
| | Finished | 310; 285; 290 | 401; 275; 245 |

No session was lost. Fleets with watches showed no clear difference: `single-cores` started 62, 83 and 79 a second without the patch, and 61, 77 and 82 with it. Nor did the storm model, whose clients have watches too.

**Test:** `a_long_pass_admits_one_even_after_starts_that_were_too_slow` fails with the patch.

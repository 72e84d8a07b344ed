# A dead waiter blocked its name for good

> Area: leases. Status: current. Result: The leader withdraws a key that has headed its queue unclaimed for 4 s.

**Found by** the check of locks (`0.4/locks-3`, `0.4/locks-4`, `0.4/locks-5`), and again by the recorded runs (`0.4/record-1`, `0.4/record-2`, `0.4/record-3`).

**How it showed.** A Lock or Campaign call had failed, or its client had hung up, and the session lived on. The call's key came to head the line, and nobody won in 45 s.

| Trigger | Cause |
|---|---|
| The waiter's node has a hung or full disk, or crashes every few seconds | The leader judged nodes and not waiters, and took any listed node for running |
| The leader gets 20 new connections a second | A crowd restarted every grace |
| Thousands of connections close together | Each waits for its turn to be torn down. Its calls ran on, claimed their keys and granted them to nobody |

**Fix.**

- The leader withdraws any key that has headed its line unclaimed for 4 s of the lease clock, whoever owns it. That clock is held under overload, when live calls' claims are slow too. Apply already orders the claim and the withdrawal, so no holder can lose by this.
- A node that is listed as not serving counts as silent, and a crowd no longer delays that verdict. It still delays withdrawals from the middle of a line.
- A call asks the kernel whether its connection has ended before it claims, and again before it grants.
- The early claim is gone (K24). A crash within 50 ms of becoming next in line left a claimed key, and a busy lock always had a call in that window.

| Option | Outcome |
|---|---|
| Only count a node that does not serve as silent | A crash loop is listed as serving often enough to restart the grace |
| On a missed turn, pass over all of that run's keys | One client that does not read its replies would cost every waiter on its node its place |
| **Pass them over once a second key of the run has missed its turn** | Chosen. A dead run holds up a line for two turns at most |
| Mark the connection when its end is read | Reads wait in line too |

**Cost.** Each hand-over of a contended lock takes a second commit; [claims](../../claims.md) measured 107 a second against 158. A grant makes one or two more system calls.
The leader looks at every unclaimed key once a second, on its background thread. A waiter whose client reads nothing for 4 s at its turn now loses its place.

**Left of K24.** A node that crashes between a claim's commit and its reply leaves a claimed key. The state is the same whether or not the grant arrived, and withdrawing the key could make two holders.

**Tests.** `tests/go/front/abandoned_test.go`, and in `withdrawals.rs` the three tests of turns. The simulator's nodes now watch each other's keys, and check that no holder loses its lock. Its `dead-waiters` scenario checks the bound: with keys of listed nodes left alone 29 of 40 seeds fail, and as it is none of 600.

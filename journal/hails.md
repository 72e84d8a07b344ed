# A lock changes hands in one commit

> Area: leases. Status: current. Result: The releasing node hails the next waiter, whose claim shares the release's entry: 1.1 to 1.2 entries for a hand-over, from 2.7.

## The problem

A hand-over by the Lock call took three entries: the release, the next waiter's [claim](claims.md), and the last holder's next join. The first two were in a row.

## Options

| Design | Hops before the entry | Verdict |
|---|---|---|
| The waiter claims as soon as it is next in line | None | Format 5 did. A crash long before the turn then blocks the name (K24) |
| The releasing node asks whether the waiter's process runs, and claims for it | Three | The prototype, with 1.7 times the hand-overs. It claimed for waiters that read nothing, needed time limits, and cost each Unlock 2 ms beside older nodes |
| **The releasing node tells the waiter, which claims for itself** | Two | Kept |

The hail needs no answer, and proves nothing. The call checks its client as it does at the head of the line, and its claim takes effect only if the key is first when that is applied.
So a lost, late or false hail costs only time. The leader holds the release for at most two commits' time, until another batch comes. It holds a join that finds three keys ahead likewise,
also that of etcd's `Mutex` and of our libraries. Hails need format 7, and go only to voters. The driver sends them, so the simulator runs that code.

## Counts

Twenty clients on five nodes, on four cores of a machine at a load of about 100, with data in memory. `12ca2795` against this build.

| Round trip | Entries for each hand-over | Hand-overs a second |
|---|---|---|
| Loopback, two runs | 2.7; 2.9 → 1.2; 1.2 | 233; 352 → 550; 552 |
| 2.5 ms | 2.7 → 1.1 | 38 → 62 |
| 6 ms | 3.0 → 1.0 | 26 → 51 |
| 20 ms | 2.7 → 1.0 | 11 → 21 |

With Go clients on the same cores, `gauge` gave these medians of seven turns. Turns of one build differ by up to two times.

| | Hand-overs a second | Servers' CPU for each, ms |
|---|---|---|
| The Lock call | 378 → 449 | 4.4 → 2.9 |
| etcd's `Mutex` | 198 → 227 | 5.7 → 4.8 |
| The Go module | 364 → 339 | 4.1 → 3.9 |

The target of 750 has yet to be timed on a quiet machine. The hail and the held joins were not measured apart.

## K24

A crash leaves a key between its claim's leaving and its grant, as before, and each hand-over spends as long there. A lock that never rests has more hand-overs, and so is there more of the time.

Nine clients took one lock on three nodes, and a follower was killed after 0.2 s. No client repeated a failed Lock call. **A key was left in 9 of 60 trials with either build.** Both made about 220
hand-overs a second in that short time, so this does not show what twice the rate costs. By count it is twice the share.
On a busier machine a key was left in 2 of 40 trials at 80 hand-overs a second before the change, and in 4 of 40 at 106 after it. That is too few to tell them apart.

Our libraries make no Lock or Campaign call. They create their own key, repeat that safely, and delete it if they give up. So K24 does not touch them.
`TestBusyLockGoesOnThroughACrash` kills a leader and a follower under the Go module, and under Lock calls that are repeated.

## What is left

`Mutex` makes two confirmed reads after each commit, and our libraries one, beside a watch. Without clocks no node can skip a confirmation, so only their joins gained.
Our libraries could wait in the Turn call, as they do for shared locks, which would save the watch and one trip of the client. That was not built.

# A waiter claims its key before its grant (K24, locks-1)

> Area: leases. Status: current. Result: A waiter commits a claim before it answers, so the log orders grants and withdrawals.

## The problem

Nothing in the log said whether a Lock or Campaign call had been granted. So a crashed node's key could be withdrawn
[only while another was ahead of it](key-owners.md). That caused both bugs.

- **K24.** A key that reached the head before the crash was noticed blocked the name for as long as its session lived.
- **locks-1.** To keep that rare, the leader withdrew all the waiters of a silent node after 3 s, though the node might only be paused.

## The design

A key that joins behind another is *unclaimed*. Its call commits a `Claim` before it answers, which changes only the record of the key's owner.
Apply lets an unclaimed key be withdrawn even at the head. The log orders the claim and the withdrawal, so no verdict on a node need be right.

A silent node's waiters can then stay until their turn. The leader withdraws them at the head, with any of that kind directly behind.
A node that has restarted still withdraws its earlier run's waiters wherever they stand.

A call that finds the name free makes no claim. `Join` says whether its call will claim, so earlier logs replay as they did, with the same hashes.

## Cost

Twenty clients took one lock in turn on three nodes, for 3 s. The variants alternated, seven times each. It was a debug build on four cores of a
machine at a load of 50 to 100 with a shared disk, so the noise is as large as the differences.

| Variant | Hand-overs a second: median | Range |
|---|---|---|
| No claim | 142 | 73 to 275 |
| A claim at the head | 107 | 88 to 189 |
| **A claim as soon as the call is next in line** | 158 | 135 to 304 |

A claim at the head puts a second commit into each hand-over. An early claim commits during the tenure before, and no cost shows.
If the turn has not come after 50 ms, the call gives the claim back, and claims again at the head. So a long wait takes three more commits, one of them in the hand-over.
A Campaign call claims only at the head, since leaders stay long. What that commit adds to leadership lag in a blip was not measured.

## What is left

- A node that crashes between a claim, or a put on a free name, and its reply leaves the key. Nobody can know whether the grant was delivered.
- The early claim widens that window by 50 ms and a commit. A node that is paused in it can still lose that waiter's place.
  On a lock that changes hands every few milliseconds, one waiter is nearly always in the window.
- While a node stays down, each run of its waiters holds up the line for up to a second, which is how often the leader looks.

## Tests

`withdrawals::a_silent_nodes_waiters_stay_until_their_turn_and_then_go_together`, `withdrawals::a_claim_disarms_a_late_withdrawal_unless_it_was_given_back_before_its_turn`,
`TestWaiterKeepsItsPlaceThroughAPauseOfItsNode` and `TestCrashTakesItsNodesWaitersOutOfLineAndLeavesItsHolder`. The simulator's calls claim early, late and repeatedly.

The Go tests passed 19 runs of 20, ten at a time on four cores. The other run failed as it formed its line, before any crash, while its cluster had no leader for 10 s.

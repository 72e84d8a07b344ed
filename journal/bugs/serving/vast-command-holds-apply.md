# One vast command holds up every other write

> Area: serving. Status: current. Result: Open, though some such commands became quicker.

**Find:** the rest of K31, and of X18, from [the journal](../../bad-neighbours.md). It is still open.

**How it shows.** Every write and renewal waits while apply carries out one comparison, deletion or end of a lease. At some ten million keys that is
seconds, in which a stock client can give its session up.

**Why they must wait.** A write's reply has its revision. That is one higher if the command before it in the log changed a key, and whether a transaction
does depends on its comparisons. A comparison of values must read them all. So with the command in the log, no later write can be answered, on any
node, before that work is done.

The only way round is to keep the work out of the log's order: every node would work the command out on a snapshot first, and a second entry would commit it if its
range had not changed. That is a new protocol, in which a busy range never commits. It was not built.

**What was tried.** Apply's CPU time in milliseconds, for 2,000,000 keys, in single runs side by side on a busy machine:

| Command | Before | After | |
|---|---|---|---|
| Delete a range whose keys have 10 leases | 1,051 | 432 | Kept: the range is cut out of each lease at once, where each key was searched for |
| The same with 20,000 leases | 1,645 | 495 | |
| Delete a range | 43 | 22 | Not kept. It left the quota and the hash out altogether, which is the most that sums in the tree's branches could save. Taking the records out still grows with their number |
| Delete a range and put a key | 390 to 570 | | Its tombstones are made on the apply thread. History can put that off only for a revision that does nothing else |
| Compare a range | 54 | | |

So the wait can be shortened, and not removed.

**A deletion beside other writes (`0.4/M25`).** History now puts off the tombstones of a transaction's largest deletion, and keeps its other changes before and after them. The log, the hash and the order of events are unchanged.
With 2,000,000 keys and one put, a bystander's put waited 0.31 to 0.85 s in four runs, and now waits 0.04 to 0.10 s, as for a plain deletion. A second vast deletion in the same transaction is as slow as before.
A cap on a request's keys was not tried: it would refuse what etcd and 0.4.0 accept.

**Tests.** `a_large_deletion_takes_its_keys_and_no_others_from_their_leases` checks the new path's result, not its time. `a_transactions_largest_deletion_makes_no_tombstone_yet` fails without the later fix, and `a_vast_deletion_keeps_its_place_among_its_transactions_other_changes` reads such a revision back.
`tests/known-bugs/vast_deletion_holds_up_writes.py` shows what is left.

That script now deletes two ranges, where it had one deletion and a put. An independent check found the new case harder, under the same limit of 0.05 s. It also found that the old script still fails: in one run each, side by side, the wait was 0.07 s with the old, 0.18 s with the new and 0.03 s in the control.
So the old case is shortened and not gone. No test times it, and the unit test above checks only its mechanism.

# Two holders after a restore, and falling tokens after a second import

**Found by** the operator's check: operator-2 and operator-9. K11 has further cases.

## operator-2

etcd's `Mutex` puts its key if that is absent, and otherwise takes it for its own. A restored key lives one TTL past the hold, under
a renamed lease, but the check against inheriting it ended with the hold, and only looked for a lease that did not exist. A client
that was granted its old id again held the lock until the renamed lease ended, and then beside the next holder.

In a restored cluster, such a transaction is now refused whenever its key ends in the hex of its lease and is under another lease.
A live session gets a retry hint, and an ended one "lease not found". Only the reply changes, so this needs no new format. A restore
with `--hold-grants 0` says that nobody takes locks, and is not checked.

## operator-9

A lone import went on from the clock. Several members had no common time, skipped a fixed step, and then went only halfway to the
clock. So a second import onto several members began 9 × 10¹⁴ below the first.

An import onto several members now needs `--epoch`, as a restore does. Changing `State::skip_towards` was not possible: it runs at
a cluster's first entry, which has no proposal to gate it by.

Cost: the guide's command has one more flag.

**What is left of K11.** Revisions follow the clock, so a clock that is wrong on every member, or an epoch that is used again for a
start more than 12 hours later, can still reuse them.

**Tests:** `a_restored_lock_key_is_not_taken_for_its_old_owners_after_the_hold`, `importing_one_snapshot_again_skips_further`.

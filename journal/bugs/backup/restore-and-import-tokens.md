# Two holders after a restore, and falling tokens after a second import

> Area: backup. Status: current. Result: An old waiter's read fails as compacted.

**Found by** the operator's check: operator-2, operator-9 and operator-28. K10 and K11 (X4, X11) were read from the journal.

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

**Tests:** `a_restored_lock_key_is_not_taken_for_its_old_owners_after_the_hold`, `importing_one_snapshot_again_skips_further`.

## K10: two holders

| Case | Cause | Fix |
|---|---|---|
| A waiter's read spans a restore or an import | etcd's waiters ask for the last key created before their own, and have won if there is none. Every restored key is newer than any old token | That read fails as compacted if it finds nothing and the token is from before the restore, or is a skipped revision. Only a reply changes |
| A lock is taken after the backup, for longer than the hold | The hold came from the leases in the backup, which misses a job that ran at another hour | The state remembers the longest TTL under which a conditional put ever made a leased key, up to ten minutes, and the default hold covers it. It is saved but not hashed |

The first version refused every read of that shape for good, which a tester showed with a walk from the newest key to the oldest
(state-1). Now it is refused only until ten minutes after the hold, and not if the range's oldest key has no lease. Within that
time, the same read of an empty range or of leased keys cannot be told from a waiter's.

Cost: one such put under a long TTL lengthens every later restore's default hold, to ten minutes at most. `--hold-grants` overrides it.

**What cannot be fixed.** In each case two pasts leave the same file and send the same requests, and one of them has no holder.

- *The first lock ever under so long a TTL is taken after the backup.* Any finite hold is shorter than some TTL that etcd grants,
  and a holder that is cut off hears nothing. The same goes for a `--hold-grants` that is too short, which is the operator's word.
- *A session takes or releases a lock after etcd's snapshot.* Its renewals carry only a lease id, just as those of a session that
  did nothing. Telling the one means ending both, and an import promises to keep sessions. Ending only leases without keys would
  still end idle sessions, and miss one that has another key. `--keep-lease-ids` asks for the same after a restore. The
  Rust client and the Go module read their key each TTL, and so find out.

**Tests:** `a_waiter_from_a_lost_history_is_not_told_that_nobody_is_ahead`, `a_backup_remembers_the_ttl_of_a_lock_that_was_released`.

## K11: one epoch, and a late start

The first entry ignored a clock over 12 hours past the epoch. So a cluster that started late from an epoch that had been used
began at the epoch itself, below the earlier cluster and on revisions that it might have used.

The skip now goes on rising after 12 hours, towards a limit of 12 hours: `12 h - 72 h² / lag`. Between two starts it gains 125,000
revisions a second after a day, 2,500 after a week and 140 after a month. The restored state records its epoch, and only such a
state skips so, which keeps old logs as they were. Since that changes the state, the cluster id depends on the method, and members
that different builds restored refuse each other.

Cost: a first leader whose clock is days ahead puts the revision up to 12 hours ahead, where the worst was 6. Until real time has
caught up, a restore of that cluster's backups is refused.

**What cannot be fixed.**

- *Every clock is wrong.* The file, the flags and the clock are all that a restore has. With the first two equal, it can come
  after an earlier restore only by the third. A backup of the cluster that ran ahead shows its revision, and is refused.
- *One epoch twice gives the restored keys the same revisions.* Each member makes its folder alone, so equal inputs must give
  equal states. A revision names the same key and value both times. It is a token only under `--keep-lease-ids`, which is for
  clients that take no locks.

**Test:** `a_later_first_start_goes_further_however_late_it_is`.

## operator-28: a restore forgot whose leases were whose

Owners were looked up by the leases' new ids, so a tenant could have twice its limit. They are now looked up by the former ids.

Cost: a user at its limit gets no new lease until its old ones end, one TTL after the hold.

**Test:** `a_restored_lease_counts_against_the_limit_of_its_user`.

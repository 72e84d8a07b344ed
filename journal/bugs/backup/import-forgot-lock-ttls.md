# An import did not note the TTLs of its locks

> Area: backup. Status: current. Result: A snapshot does not say which keys are locks.

**Found by** a tester's script on real processes (`0.4/tools5-4`).

**How it showed.** A lock of 300 s came over from etcd, and was released before a backup. It was taken again, the backup was restored, and another client got it after 61 s.

**Cause.** A restore waits out the longest TTL under which a lock was ever taken. That is noted as the lock's transaction is applied, and an import applies none.

**Fix.** A snapshot does not say which keys are locks. The import counts every lease of up to ten minutes, and a longer one as ten minutes if a key is named after it.

**Cost.** An imported lease of up to ten minutes lengthens the default hold of later restores, even if it held no lock.

**Test.** `an_imported_lock_counts_towards_later_holds_after_it_is_released`.

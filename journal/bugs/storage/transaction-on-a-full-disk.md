# A full disk refused a transaction that would have freed it

> Area: storage. Status: current. Result: The node looks at its state, and takes a transaction if each branch would delete at least twice what it may put.

**Found by** reading the code behind storage-4 and storage-5.

**How it showed.** A transaction that deleted a prefix and put a small marker got `database space exceeded`.

**Cause.** Any put in any branch counted as growth.

**Fix.** The node looks at its state, and takes a transaction if each branch would delete at least twice what it may put. Less would
let a loop of renames fill the log. This is decided before the log, so builds may mix. It costs one look at the state, only on a full disk.

**Test.** `a_full_disk_takes_a_transaction_that_deletes_much_and_puts_little`.

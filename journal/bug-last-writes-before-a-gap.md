# The last saved writes before a takeover could not be restored

Found by the check of backup and restore on 0.4.0: `0.4/backup-13`.

A write was in the archive's last segment when the voters were lost. After the takeover its second "had a gap", the second before lacked it, and the latest state was the new cluster's.

A second could be restored only once a later reading had closed it, and nothing closes a chain's last one. Now that second gives the chain's end, with a warning, and the error for a time in the gap offers it. The newest chain's last second is still refused, since it may yet grow and members would then restore different states.

The first version also accepted a chain's end in place of a damaged full backup of the same second, which the simulator found (`--scenario uploaders`, 1 seed of 300). Going around damage now needs a later second. It also took a late full backup's name for the chain's last second, though a name is only an upper bound (1 seed of 1,800). Now only the log names that second.

It costs nothing. A chain that ends while its time is [in doubt](bug-archive-dated-by-one-clock.md) has no second to ask for, so its end can be restored only from a copy of the archive without the later full backups.

Test: `the_last_writes_before_a_gap_are_offered_and_restored`.

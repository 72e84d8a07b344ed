# The last saved writes before a takeover could not be restored

> Area: backup. Status: current. Result: `--end-of` restores the state before a gap.

Found by the check of backup and restore on 0.4.0: `0.4/backup-13`.

A write was in the archive's last segment when the voters were lost. After the takeover its second "had a gap", the second before lacked it, and the latest state was the new cluster's.

A second could be restored only once a later reading had closed it, and nothing closes a chain's last one. Now that second gives the chain's end, with a warning, and the error for a time in the gap offers it. The newest chain's last second is still refused, since it may yet grow and members would then restore different states.

The first version also accepted a chain's end in place of a damaged full backup of the same second, which the simulator found (`--scenario uploaders`, 1 seed of 300). Going around damage now needs a later second. It also took a late full backup's name for the chain's last second, though a name is only an upper bound (1 seed of 1,800). Now only the log names that second.

It costs nothing.

Test: `the_last_writes_before_a_gap_are_offered_and_restored`.

## A chain that ends in doubt

A check of that fix found `0.4/ops3-6`. With the leader's clock 4 s ahead before the takeover, the chain's end had no second, and so no `--at` gave the saved write.

Any second would be a false name for that state. So `--end-of NUMBER` asks for it by its full backup, and the error for the span offers that. It also reaches a chain that was in doubt from its start. The cost is one more flag. The find's script tried only `--at`, and was adapted to follow the error's offer too.

Test: `the_last_writes_before_a_gap_are_restored_though_their_time_is_in_doubt`.

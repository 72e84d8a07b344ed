# Two quick nodes outvoted three, and `--keep` deleted the past

> Area: backup. Status: current. Result: The quickest nodes no longer decide the time.

Found by the check of [the fix for wrong clocks](archive-dated-by-one-clock.md): `0.4/ops3-1`.

One machine had the leader, a replica and a scheduled uploader. Its clock was a day ahead for one run, which deleted all that `--keep 1h` should have kept.

A poll ended once as many nodes agreed as make a majority of the voters, and replicas counted towards that number. Now it waits for every node that could change the outcome. It ends sooner only if the leader's clock has kept pace with the last agreed time, and that not for more than five minutes.

The right nodes may also be out of reach, so pruning no longer rests on the poll alone. A leap shows in the archive as one long wait for a full backup. The longest wait now counts only as `--full-interval`, or as the second longest. The spare full backup covers that much. This also protects a sole node whose uploader starts while their clock is ahead. Capping every wait was rejected: weekly runs would keep seven times their period. The guard is off after the archive has failed: with it, a full archive stayed stopped under a lower `--keep`.

That guess [has since been replaced](one-leap-deleted.md).

The cost: with a silent node, a poll waits up to 2 s every five minutes, and a single run waits up to its timeout. After an outage of the backup, the time before it is kept longer by the outage's length. An earlier leap or outage of the same length, still in the archive, makes a new leap look usual, and then only the poll guards.

Tests: `the_two_quickest_nodes_do_not_outvote_three`, `runs_delete_nothing_early_though_every_clock_that_they_reach_has_leapt` and, against keeping too much, `rare_runs_delete_what_is_old`.

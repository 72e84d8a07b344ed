# Any user could bar another's join

> Area: security. Status: current. Result: A repeat is noted for its user and id together.

**Found by** two users on a cluster with an edge. One could only read.

A join's id is in the names of its candidacies, and repeats were noted by that id alone. So whoever could read an election could send an empty join with that id and the highest attempt. For two minutes the owner's repeat then failed. It went on over etcd's API, and left its first lease to expire.

The id is now hashed with the user's name. Test: `a_repeat_bars_no_other_users_join`.

**Left:** all users share the room for 131,072 repeats, so one who floods it lets others' late attempts land (late-join-1).

## Checked, and sound

- Attempts that race through three voters and two edges, with a kill, a pause, a lost disk and a blackout. About 1,200 joins left no lease and no key.
- 140,000 repeats add 2.1 MiB to a checkpoint. They still bar after a restart and a snapshot. A restore forgets them, and a repeat then takes its inherited candidacy with a new token.
- A repeat at its user's limit on leases gets its own lease. Another user's witness is denied.

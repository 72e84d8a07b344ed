# Flags and folders that disagree (operator-24, operator-27, operator-30, operator-31)

> Area: recovery. Status: current. Result: A replica asks its sources whose they are at each start.

**Found by** a test of the operator's tools on real processes.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| operator-30 | A replica that was pointed at cluster B served A, whose folder it had, and wrote to A | It dials its folder's members as well as its sources, and never asked the sources whose they are | It asks at each start, and goes on asking until one is of its cluster. It stops if none is, and most are of another with a leader |
| operator-27 | An empty `--initial-cluster`, `--data-dir` or `--initial-cluster-state` started a second store | An empty value counted as none | On the command line it stops the start, as does an empty `--config-file`. In a file or a variable it is still the default, as in etcd's samples |
| operator-24 | The runbook's restore was refused on a cluster that was set up by the guide | `restore` refused `--initial-cluster-state existing` | It refuses only `--replica-of` |
| operator-31 | A member that was moved to a removed member's URL while it was stopped refused its own folder | The URL was looked up in the saved member list | If the name is the folder's, it asks its peers for a newer list first |

**Cost.** A replica's start takes one more round of calls, which lasts as long as its slowest source, and up to 1.5 s more if none answers. If the other cluster is silent or leaderless then, the replica serves its old one until that changes.

**Tests.** `node::a_replica_stops_if_most_of_its_sources_are_another_cluster_and_none_its_own`, `config::tests::a_mistake_is_refused_by_name`, `node::a_member_is_restored_with_the_flags_that_it_is_served_with`, `node::a_member_at_anothers_old_url_starts_only_if_a_peer_says_that_it_was_moved_there`.

# Slips founded the wrong cluster, and `status` passed it (operator-64, 65, 67, 70, 72)

> Area: recovery. Status: current. Result: `existing` overrides a configuration file, among other fixes.

**Found by** a test of the operator's tools on real processes.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| operator-65 | With a configuration file, the shipped unit founded a cluster on empty folders | A file replaces the variables, and so dropped the unit's `existing` | `existing` is kept, and overrides the file, with a notice (fix-6) | `a_file_never_lets_a_node_found_what_a_flag_says_exists` |
| operator-70 | `--initial-cluster ",,"` made each member a cluster of one | Empty items are dropped, and no items meant the default | It stops the start | `a_list_of_no_members_founds_no_cluster` |
| operator-72 | After a lost majority the survivors were stopped, as `status` advised. The empty founders then served an empty store | They forgot the survivors after 20 s | A founder that has heard of its cluster founds no empty one until it is restarted. The advice is to stop the empty nodes first | `empty_founders_that_have_heard_of_their_cluster_found_none_when_it_falls_silent` |
| operator-67 | `status` showed two leaders, and exited with 0 | Only the nodes that it found by itself had their cluster id compared | Every answer's is, also with `--only-endpoints` (fix-1) | `status::it_fails_for_the_endpoints_of_two_clusters` |
| operator-64 | The runbook's restore left out the members that were added after the founding | It said to use each member's own flags, whose `--initial-cluster` may be out of date | It says to list today's members on all, and to compare the cluster ids | None: only the text changed |

**Cost.** Whoever gives `existing` beside a file that says `new`, and means to found a cluster, must now give `new` in both. Empty founders that were started while the remains of their old cluster still ran need a restart.

**Left.** A backup that is restored on a cluster's sole founder, with its old flags, serves the past beside the others. The guide's first step, to stop every node, prevents it. [Since fixed](../backup/lost-site-returns.md).

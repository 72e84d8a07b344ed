# Members that started before their volumes founded an empty cluster (0.4/M1)

> Area: recovery. Status: current. Result: A founder needs `init`, or an explicit `new`, if any of the founders' peer URLs is not on loopback.

**Found by** reading the manual's limits against the promises, and shown on real processes.

**How it showed.** Three members on a network started with their usual flags and without their volumes. They served an empty store, at revision 2 after 6.

**Cause.** Only [a lone founder](wiped-founder-founded-again.md) needed the operator's word. Several were taken to protect each other, but a late mount after a power cut strikes them all at once.

**Fix.** A founder needs `init`, or an explicit `new`, if any of the founders' peer URLs is not on loopback. Without it the node only looks for its cluster, and waits. Its log names both ways out: mount the folder, or run `init`.

Asking that of every empty founder would have broken a restore of only some of them. So an empty node becomes a founder when one with the same flags has restored data. It takes no record if that founder is emptied meanwhile.

**Not chosen.** One `init` for the whole cluster: a single start-up script that ran it would bring the bug back.

**Cost.** A set-up for etcd that gives no `--initial-cluster-state` needs one more command on each founder. The shipped unit and manifests already gave `new` once.

**Left.** Flags that keep `--initial-cluster-state new` still found again. `status` does not fail for that with several founders, since the unit and the manifests keep the setting until the first restart.

**Tests.** `empty_nodes_on_a_network_found_nothing_until_each_has_been_told_to` and `empty_nodes_need_no_init_beside_a_founder_for_as_long_as_it_has_restored_data`. Both fail with the old condition.

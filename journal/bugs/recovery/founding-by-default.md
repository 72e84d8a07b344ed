# Settings that founded a cluster by accident (operator-14, and part of K3)

> Area: recovery. Status: current. Result: A `--replica-of` that names nobody stops the start, unless `--initial-cluster` makes the node a member.

**Found by** a test of the operator's tools (operator-14), and a review of the known limits (K3).

**How it showed.** `--replica-of ""`, as from an unset variable, founded a cluster of one and served its empty store. So did `--replica-of ,` and `replica_of:` in a file. The shipped unit and manifests ran with `--initial-cluster-state new` until an operator changed them, so members that all started on bare mount points founded a second cluster.

**Cause.** An empty value counts as no value, as in etcd, and `replica-of` was not among the keys whose misspelling stops a start. The shipped files were written for the first start and not for the later ones.

**Fix.** A `--replica-of` that names nobody stops the start, unless `--initial-cluster` makes the node a member. So does a near miss of its name. etcd's own flags may still be empty, as they are in etcd's sample file. The unit and the manifests run with `existing`. A founding takes a file in `/run`, which the unit removes once the node serves, or a ConfigMap that is no part of the manifests.

**Cost.** One more command at a first installation. `scripts/check-kubernetes.sh` follows the new steps, but has not been run since.

**Tests.** `config::tests::a_replica_that_names_no_source_founds_no_cluster` and `the_shipped_unit_and_manifests_found_no_cluster_unless_told_to`.

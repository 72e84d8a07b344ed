# Members that were founded again kept the cluster's id (check-1)

> Area: recovery. Status: current. Result: The id is that of the flags, XOR the lineage.

**Found by** wiping three members, founding them again from the same flags, and resuming a saved position. `watch` skipped 10 of 12 changes without an error, and a Python view stayed wrong.

**Cause.** Nodes tell clusters apart by a random lineage, but clients see only the cluster's id. That was drawn at random only for a lone founder. Several founders took it from their flags.

**Fix.** The id is that of the flags, XOR the lineage.

A wholly random id would have been simpler, but three rules ask whether an id came from a node's flags: whether a wiped founder may heed a cluster that dials it, whether a founding record is of a restore, and whether a cluster began empty. Every description has the lineage, so they can still check the mixed id.

A founder of format 3 takes any other id than its flags' for a restore, and would wait for data that nobody has. So founders keep the old id if one of them is of that format. Existing clusters keep theirs.

**Tests.** `a_cluster_that_is_founded_again_has_a_new_id_that_its_flags_still_point_to`, and `founders_beside_one_of_format_3_keep_the_id_that_it_expects`.

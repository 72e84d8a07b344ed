# A cluster was founded again beside a damaged stamp

> Area: recovery. Status: current. Result: A damaged stamp beside a log that bears no names counts as a sign of use, as a damaged log does.

**Found by** the simulator: seed 48032065 of `35708ae`, a reckless one. It was not shown on real processes.

**How it showed.** Two of three founders were wiped. The third had lost its data folder, and its log's stamp, only frame and mark were each damaged.
The three founded a second, empty cluster.

**Cause.** A damaged stamp counted as none, and such a log opens as an empty one. So the founder said that it was new.

**Fix.** A damaged stamp beside a log that bears no names counts as a sign of use, as a damaged log does. The node joins its cluster, but never founds one.

**Cost.** A founder that is damaged in that way before the first start waits until its folder is emptied.

**Test.** `a_founder_of_which_only_a_damaged_stamp_is_left_does_not_found_again`.

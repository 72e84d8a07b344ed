# The leader gave way when every disk stalled at once

> Area: consensus. Status: current. Result: The time since that commit counts too, while entries wait.

**Found by** a script that stalls the storage that five voters share (0.4/core6-4). About one stall in ten caused an election.

**Cause.** A leader gives way if the others commit much sooner than its own disk syncs. It went by the last commit, which could be one entry that they had synced just before the stall.

**Fix.** The time since that commit counts too, while entries wait.

**Cost.** None was found. A leader whose disk alone is slow gives way as before.

**Test.** `a_leader_stays_if_the_other_disks_stall_one_entry_after_its_own`, which fails without the fix.

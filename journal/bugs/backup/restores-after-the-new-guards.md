# Two restores that the new guards spoiled

> Area: backup. Status: current. Result: The pause in grants no longer comes from the archive's moving end.

**Found by** the check of the changes to restore, which had caused both.

**A rehearsal that became production could never be stopped** (`0.4/raft3-1`). `--no-rehearsal` was refused for any backup of a rehearsal, and the refusal advised `--rehearsal`.
Production that was founded so could later be restored only as another rehearsal, beside its returning members.
The refusal now advises neither flag, and does not apply to a restore on some of the backup's own members. Test: `a_rehearsal_that_became_production_can_be_restored_on_one_of_its_members`.

**`restore --at` gave members different cluster ids** (`0.4/raft3-4`). The hold came from the archive's end, which moved between the members' restores, and the hold is part of the lineage.
The command now takes no hold from the end. It refuses if the end needs a longer one, and names it. Test: `a_restore_to_an_earlier_time_waits_out_the_leases_at_the_archives_end`.

# A time before a restore had "no changes"

> Area: backup. Status: current. Result: `State::date_restore` dates it with the lineage's first entry.

**Found by** a tester's script (access-15).

**How it showed.** After a restore, `history --since` and `--until` for an earlier time printed `no changes` and exited with 0. `get --at` blamed a clock, also for a time after the restore.

**Cause.** The restored revision had no date, so every earlier time might have lain inside the retained history.

**Fix.** `State::date_restore` dates it with the lineage's first entry. Dates are not hashed, so builds may differ in this. A cluster that an older build restored keeps the doubt until it compacts.

**Test.** `a_time_before_a_restore_is_before_the_history` in `crates/tidewater/tests/processes/migration.rs`.

# Bugs found in storage

| Found by | What happened | Cause | Regression test |
|---|---|---|---|
| The fault test, stepping clocks | A wall clock that jumped forward made automatic compaction drop fresh history. | Segments were dated by the wall clock. I had guarded against a step back, which only delays work, and missed the step forward, which loses history. History now has a clock of its own that only monotonic time advances, and peers exchange ages. | `age_survives_a_restart_and_a_backfill_whatever_the_clock_reads` |

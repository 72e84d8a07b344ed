# Bugs found in storage

> Area: storage. Status: current. Result: A table of early bugs, with their causes and tests.

| Found by | What happened | Cause | Regression test |
|---|---|---|---|
| The fault test, stepping clocks | A wall clock that jumped forward made automatic compaction drop fresh history. | Segments were dated by the wall clock. I had guarded against a step back, which only delays work, and missed the step forward, which loses history. History now has a clock of its own that only monotonic time advances, and peers exchange ages. | `age_survives_a_restart_and_a_backfill_whatever_the_clock_reads` |
| The fault test, cutting the power of five machines | A bug in delta checkpoints made three nodes reject their own at once, and each deleted it. | Recovery took "cannot be loaded" to mean "a peer has it", which is false for a bug that all nodes share. The files are now set aside until a new checkpoint is in place. | `a_checkpoint_set_aside_is_not_loaded_and_not_lost`, `a_damaged_checkpoint_is_repaired` |

# A push could be too large to undo

> Area: operations. Status: current. Result: Old values have the same limit as new ones, and a record's bytes are claimed from the disk.

**Found by** replacing nine values of 1.3 MB with three, on real processes.

**How it showed.** The push was taken, and `revert` was refused for sending 11.2 MiB.

**Cause.** A push could replace 12 MiB but send only 4, and an undo is a push.

**Fix.** Keys may take 4 MiB with their values on either side. The message and the encoding are not counted, so the undo of any push fits.

Reading the code showed a second fault. A short push that deletes keys copies their values into its record, but claimed neither room on the disk nor write credit for that. It now counts as a put that keeps its value does.

**Tests:** `pushes::a_push_is_taken_only_if_it_can_be_undone`, `space::room_that_a_checkpoint_has_just_taken_is_not_promised_to_kept_values`.

# After an accepted loss, history gave the lost writes in place of new ones

> Area: backup. Status: current. Result: A node whose log is a copy or was rolled back cuts its history at the checkpoint before replay.

**Found by** a tester's scripts on real processes (`0.4/tools6-12`).

**How it showed.** Old folders were put back, and the operator ran `vouch --accept-loss`. After a restart, watches and reads at the next revisions gave the lost values, on some nodes only.

**Cause.** Segments of history beyond the checkpoint are kept at a start, and replay does not seal those revisions again. `cp -a` leaves such segments in place, and so does an old log beside a present data folder. The old log then went on with other changes.

**Fix.** A node whose log is a copy or was rolled back cuts its history at the checkpoint before replay. A segment that spans that revision is written again up to it. The files are set aside until the log has caught up. If the right log is put back, replay seals those revisions again.

The doubt may come from the folders or from the restart note. The cut needs a checkpoint that the log follows.

**Cost.** Such a start seals those revisions again.

**Tests.** `history_of_lost_writes_does_not_stand_in_for_those_made_after_the_loss`, its twin for the restart note, and `a_cut_keeps_all_up_to_the_head_and_lets_other_changes_follow` for spanning segments.

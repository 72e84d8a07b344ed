# A read that failed once was taken for lost bytes (power-2, power-5, power-6)

> Area: storage. Status: current. Result: `StorageError::Damaged` says whether the damage may pass.

**Found by** the fault injection of the power-cut tests, with reads that return EIO for a second.

**How it showed.** A lone node compacted its intact history for good (power-2, power-6). Three nodes
that started in that second set their checkpoints aside, and waited for ever (power-5).

**Cause.** A failed read and a wrong checksum were the same error, and each step that followed was final.

**Fix.** `StorageError::Damaged` says whether the damage may pass. Repair from peers begins at once, as before.
- The real disk repeats a failed read for up to 3 s, once a minute. That also covers the stamp, the
  identity and the log's mark, and a bad sector delays a start or a stop by no more.
- History's salvage, the repayment of borrowed values and the loader try again with growing rests, and
  give up only after five minutes (`Patience`).
- A checkpoint that was set aside is tried again at each start and by `backup --from-data-dir`. If it was
  only unreadable, a running node tries it until it has another.
- The end of a log that cannot be read is not cut as torn; see `bugs/storage/end-of-the-log.md`. A node that
  waits for its peers to mend such a log reads it again now and then.
- A node that could read neither its stamp nor its log enrols again once the log is whole. The first fix
  went on without, and so ended every vote of a majority (disks-21, found by its tester). A node that could
  not read its identity enrols again as soon as it can (disks-22).

**Cost.** On a lone node, a watch that needs history on a bad sector waits five minutes for "compacted".

**Tests.** `a_failed_read_costs_history_only_once_it_has_lasted`, `a_value_that_cannot_be_read_is_tried_again`,
`a_borrowed_value_that_cannot_be_read_is_given_up_only_in_the_end`,
`volumes_that_cannot_be_read_at_a_start_cost_no_vote`,
`checkpoints_that_no_member_could_read_at_its_start_are_used_once_they_can_be`, and
`a_failed_read_is_repeated_but_a_bad_sector_is_waited_for_only_once`.

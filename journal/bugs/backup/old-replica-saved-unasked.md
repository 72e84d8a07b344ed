# A half-filled 0.1.0 replica was saved with only a warning

> Area: backup. Status: current. Result: The command refuses until it gets `--accept-loss`.

**Found by** a tester's script (fix-2, later `0.4/J24`).

**How it showed.** `backup --from-data-dir` exited with 0 on a replica that had been stopped in its first catch-up.

**Cause.** 0.1.0 did not record whether a replica had caught up. The [earlier fix](old-replica-never-saved.md) chose a warning, because a refusal had led operators to a worse folder.

**Fix.** The command refuses until it gets `--accept-loss`. The refusal gives the folder's term and index, and says to compare them with the others', so it does not lead away from the best one.

**Cost.** A whole replica of 0.1.0 needs the flag too.

**Test.** `a_replicas_folder_of_format_1_is_saved_only_on_the_operators_word_until_it_has_served`.

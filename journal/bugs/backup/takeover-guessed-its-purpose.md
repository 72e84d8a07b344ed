# A takeover on a cloned machine stopped production

> Area: backup. Status: current. Result: Every new plan needs `--rehearsal` or `--no-rehearsal`, as every restore does.

**Found by** reading [an earlier entry](takeover-stops-the-wrong-cluster.md) (`0.4/J2`).

**How it showed.** A survivor that had never restarted needed no flag, and its takeover stopped every old member that it reached. A machine that is cloned with its memory is in just that state.

**Cause.** The command took an unchanged boot and disk for proof that the node was no clone.

**Fix.** Every new plan needs `--rehearsal` or `--no-rehearsal`, as every restore does. `--lost-members-stopped` still counts as the operator's word, and a takeover from a rehearsal is still a rehearsal. The fingerprint of the machine served only the guess, and is gone.

This was [once turned down](guesses-at-succession.md) because it breaks scripts. But any survivor that had ever been rebooted already needed the flag, so a script without it failed when it mattered.

**Cost.** One more flag in each script and runbook.

**Test.** `TestTakeoverOnANodeThatNeverRestartedNeedsTheOperatorsWord`.

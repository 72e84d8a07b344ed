# After a power cut, a bare majority waits (open, with a proof)

> Area: recovery. Status: current. Result: Open: no rule can be both safe and live here.

**Found by** the review of the known bugs (`0.4/M3`). `tests/known-bugs/core/bare_majority_waits.py` shows it. [The entry on the survey](../../bare-majority.md) has the cause, and the timer that lost a write in 6 runs of 6.

**Claim.** With five voters whose only lasting state is their disks, no protocol has all of these:

1. Any three running, connected voters with sound disks commit (P8).
2. One disk that is rolled back with no sign in its files loses no acknowledged write (P9).
3. Three voters that boot after a power cut commit without the other two.

**Proof.** Take any moment at which all five run, and call them a to e.

- In the *harmless* history, the power fails at that moment. Then c, d and e boot. By 3, they commit.
- In the *lossy* one, only d and e lose power then, and c's disk is imaged. By 1, a, b and c acknowledge a write W. They lose power, and c's disk goes back to the image. Then c, d and e boot.

In both, c, d and e have the same bytes on disk and nothing in memory. They hear the same silence from a and b, and the outage can be of the same length. So they act alike, and commit in the second history too, without W. That breaks 2. The same holds for two voters of three.

The proof assumes nothing about how a write commits, so it also rules out these:

| Idea | Why it fails |
|---|---|
| Commit on four while four are healthy | W is made while only three are. Whatever records that change goes back with c's disk |
| A mark of a clean stop, a count of starts, or a timer | They are the same in both histories |

**What can be fixed is.** Each way out drops a premise. A process that restarts without a reboot has its note in memory, and needs only a majority. Four of five, and four of six, go on at once. `vouch` and `--trust-disk` give up 2 for one disk. A counter outside the disks, as in a TPM, would do too, but is no part of the store.

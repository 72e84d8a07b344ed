# Tests for the last open bugs that had none

> Area: testing. Status: current. Result: Six known issues each got an expected failure.

Five known issues had no test. A sixth, K33, was listed with a script that shows a limit, X17. Each now has an expected failure for one of its cases. No bug was fixed.
The scripts ran on `16f04d25`, on three or four cores of a busy machine.

| Bug | What its test shows | Control | Not shown |
|---|---|---|---|
| core-67 | In the shipped line, among 900 slow readers, a new watch that paused once waits three turns | Without the pause it waits none | The same on a real node |
| K28 | A real node's limit holds a flood below half of its peak for 0.3 s, in 13 runs of 13. Most were held to 21 to 25 MB/s, from 285 to 413 | Writers that pause | The stalls of 17 to 37 s, and X15 |
| 0.4/J29 | With one voter of 0.3.0 among its endpoints, an uploader ends with `too old`, in 21 runs of 21 | Only the upgraded endpoints | The older Go module's slower start |
| 0.4/M36 | In the storm model, a fleet is ready after 69 s with two voters cut off. The loss of their share explains 58 s | 34 s with all five | Whatever the row calls untested |
| scale-1 | In the model of replicas, 109,909 of 400,000 never get ready, and 637 sessions are lost. Two other seeds lose 510 and 187 | Half of the fleet, or replicas that are not starved | The loop of lists after compaction, and 0.4/J15 |
| K33 | A real node that serves after a start, with reads of 0.2 s, begins a backup after 19 to 51 s, in 6 runs of 6 | At once when its values are in | A snapshot for a peer |

**scale-1's model is harsher than the real run.** It withholds 45 to 85% of each replica's link, as it does for the 200,000 that pass. With 10 to 68%, which is
the range of CPU that the real hosts withheld, three seeds lose no session, and all are ready with a p99 of 49 to 55 s. The model has no compaction and drops no packets.
So the test shows the failure's signs, and may not share its cause.

**Real processes lost no session at a small scale.** The drill started 4,000 instances over 15 s behind eight replicas, whose links dropped packets. Six links lacked 12% of their rate,
one 50% and one 68%. No CPU was withheld. That script was not kept.

| A full link | Compaction | Result |
|---|---|---|
| 6 MB/s | None | Passed, with two seeds |
| 6 MB/s | Every 1.5 s | Passed, after 7,564 retries for compacted history |
| 3 MB/s | Every 1.5 s | 16,028 such retries. Four instances were not ready after 60 s |

**K28 shows briefly.** The lowest rates probably come during a node's first checkpoint, which it assumes to take 5 s. Three voters under a flood of 45 s
were never held below half of their peak for a whole second, in one run.

# A leader gave way because its log began a new segment

> Area: consensus. Status: current. Result: A sync must take eight times as long as the others' commits.

**Found by** `TestOverloadBringsOnlyDelayAndRefusals`, which failed now and then on a crowded machine (K44). In eight runs at a load of 130 to 300 it failed once,
with "load alone caused an election". The leader had logged "the log has not synced for an election timeout", 1.2 s after its last write to a full segment.

**Cause.** A leader gave way if a write had waited 1 s, and four times as long as a commit. That allowed for two syncs on an equal disk. But a write that begins
a segment takes up to seven, if a flood has used up the spares, and the test's syncs take 200 ms. A crowded machine makes the spares late.

**Fix.** It must be eight times as long.

**Cost.** Where commits take over 125 ms, a leader whose log hangs gives way up to twice as late. The others commit without it meanwhile.

**Test.** `a_leader_whose_log_begins_a_segment_on_a_disk_like_the_others_stays`. The records of the test's earlier failures were not kept, so they may have had other causes.

# A learner's stale read beside a cloned leader

> Area: recovery. Status: current. Result: A learner reads through the leader.

A follower [confirms reads itself](../../commit-path.md), by asking the leader and some witnesses whether they are in its term. A heartbeat also shows that its receiver accepts the leader's run. A witness's answer does not.

For a voter that is no loss. A clone of the leader passes its survey only once most voters have left the term, or all of them know its run. But no survey waits for a learner.
So the clone and two voters could elect a leader and commit, while the original, two witnesses that knew it to be displaced, and a learner stayed in the old term. The learner then confirmed reads that lacked those writes.

This was found by reading, and shown by a story in `crates/consensus/tests/stories/reads.rs`. It was not tried on real processes, and it is in no release.
The story passed at first with a single read, because that shared a round with the node's probe, which goes through the leader.

| Option | Verdict |
|---|---|
| Every witness sends the runs that it knows | Not built. It adds a map to each answer, for the sake of nodes that seldom have clients |
| **A learner reads through the leader** | Chosen. It costs a learner one more round trip, as in earlier releases |

# The differential test failed on new seeds, and its seeds did not repeat

> Area: testing. Status: current. Result: No answer was wrong. Two differences from etcd were intended, and an edge chose another of two errors.

**Found** with `-steps 300` on new seeds: about a quarter of the sequences failed, mostly with our `permission denied`. One default seed also failed once in 25 runs.

| Cause | In 0.5.0 too | Fix |
|---|---|---|
| One random source chose the calls and their nodes. So a sequence depended on how often the test had polled for a lease's end | Yes | Nodes are chosen by a source of their own |
| Another user's lease without keys is refused here, as the manual says. The test did not steer around that | Yes | It asks Tidewater first. It spares etcd a denied call only if that names such a lease |
| etcd compares a new permission only with the role's first that starts at the same key, and otherwise adds it. A range that is granted again as read-only then stays writable. Tidewater replaces it | Yes | The manual lists it, and the random calls leave such grants out |
| An edge judged a RangeStream's token before its request. A member does the reverse, like etcd | It has no edges | The edge validates first |

The default seed failed again later, by the last row. The first row explains why it seldom did.

Reading the checks also showed a gap of a few instructions, which no test has hit. A node could deny a write by old rules, then learn that authentication was off, and so skip its second look. It now always looks again.

**Test.** `differential/deliberate_test.go` pins both differences, and `TestAnEdgeJudgesAStreamsRequestBeforeItsToken` the last row.

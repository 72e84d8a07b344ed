# Tidewater's own watches end at an import (open)

> Area: backup. Status: current. Result: Open: the fix that was tried gave a wrong answer.

**Found by** the tests of the clients and connectors: 0.4/clients6-5.

**How it shows.** A `watch` that began on etcd, running or with a position file, exits with 5 after `tidewater import`, though the history is there. Nothing is skipped in silence.

**Cause.** A watch resumes only in a cluster with the same id, or in [a later generation of its line](own-watches-ended-at-a-takeover.md). An import makes a new id and no generation, since etcd's snapshot does not hold its cluster's id.

**Tried, and failed.** An import skips at least 10^12 revisions. So the Rust watch and the position file were made to accept another id if the cluster's revision was that far ahead. A running watch still read its last change back. Both scripts of the bug then passed.

But that is true of an import of any etcd. Two were given `k/a` with different values, and then the same `k/b`. Watches of the first met an import of the second. Both went on without an error, and never showed that `k/a` had changed. Without the change both exit with 5. That trades a clear error for a wrong answer, so it was dropped.

**A live move has no such bug.** [`import --follow`](../../live-move-from-etcd.md) is given etcd's id, and makes a generation of it. The move checks that id and the contents against the running etcd.

**Left to try,** for an import without that. The operator could give `import` etcd's cluster id, to make a generation of. A trial import would then supersede the real one, so `import` would also need the `--rehearsal` of a restore.

**Test.** `tests/known-bugs/tools/watch_ends_at_an_import.py`, which is expected to fail.

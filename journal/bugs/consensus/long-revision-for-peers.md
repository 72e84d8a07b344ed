# A peer, and the scrub, read a vast deletion in one piece

> Area: consensus. Status: current. Result: A page of history can end inside a revision.

**Finds:** storage-9, storage-1, storage-11, by the tester of storage.

**How it showed.** After one request had deleted 550 MB, adding a replica ran two of three voters out of memory. Past 256 MiB the
answer was too long for its frame, so that history, and what lay near it, could never be fetched. The scrub of such a segment took
as much memory as the deleted values.

**Cause.** A page of history never split a revision, and an export copied it three times. The scrub took all of a segment's
previous values as one stretch, and read a stretch into one buffer.

**Fix.**

- A page can end before a revision that is *long* (`History::read_until`).
- The question for history says how many changes of the first revision the caller has, and the answer may be marked as unfinished.
  Half a revision is never written. Older builds ignore the field and answer as before. When they ask, a revision over 64 MiB is
  declined before it is built. A new question would have gained nothing, since a mixed cluster must fall back to the old one.
- A segment's items are read a megabyte at a time.

**Cost.** A node of an earlier build cannot fetch a revision of 64 to 256 MiB from this one until it is upgraded.

**Left.** The receiver holds the revision until its segment is written, as the node that made it did.

**Tests.** `crates/storage/tests/history/long.rs`. The simulator's segments are so small that its peers send parts too.

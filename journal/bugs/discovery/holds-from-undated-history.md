# History without dates passed for crashes of the present

> Area: discovery. Status: current. Result: The replay begins after the undated changes at its start, as if they were compacted.

**Found by** a test of `render` and the resolver across an import and a takeover (0.4/clients6-8, 0.4/clients6-9).

**How it showed.** After an import, both gave out addresses that had long been retired on etcd. After a takeover, a `render` that started took two crashes 70 s apart for one, and put both servers back.

**Cause.** The replay of history dated a revision without a time at the present, and its clock never goes back. An import's whole history has no dates, and nor have a takeover's own revisions.

**Fix.** The replay begins after the undated changes at its start, as if they were compacted. A later one takes the time of the change before it.

**Cost.** A `render` that starts after an import does not hold instances that had expired on etcd, as it does not against etcd itself.

**Tests.** `servers_that_left_etcd_at_unknown_times_are_not_held_after_an_import`, which fails without the fix, and `changes_after_one_without_a_date_keep_their_distance`.

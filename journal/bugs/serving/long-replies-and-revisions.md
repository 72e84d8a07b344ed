# A large revision or reply was built for each reader, outside the budget

> Area: serving. Status: current. Result: A long revision is read once for all its watchers, within the budget.

**Finds:** front-1, api-3, front-10, front-2, reports-3, front-6, and K36. The testers of the front end and of the API found them on
real processes; reports-3 came from an earlier check.

**How it showed.** 100 slow watchers of a 47 MiB deletion took 4.6 GB, and 100 old lists 4.9 GB, while the budget showed under
80 MiB. 900 fast watchers of one deletion kept a shard from its renewals until sessions expired. 3,000 Leader calls took 3 GB.

**Cause.** Each watch read, walked and listed a whole revision for itself, on its shard. Revisions and replies were counted as if
their records were shared with the store, which those from the disk, or replaced since, are not.

**Fix.**

- A page ends before a long revision. A worker measures that, claims the memory, and reads and sizes it once for all the watches that want
  the same of it. The shard's work for each watch no longer depends on its length. Ordinary pages count at their true size, and
  pages and chunks shrink while room is short.
- An old list claims its records as history gives them. A reply that is still being read after a second is sampled for records that
  the store no longer has, and claims those.
- A claim may take half of what is free, or else one of two seats outside the budget. One permit for everything large would let a
  single slow reader stop all others. A stopped reader that holds a claim is cut off as soon as anybody lacks room.
- Leader and Observe send the record by reference, Observe takes changes without encoding them, and every read's reply needs a permit.

A cursor inside the revision would need no memory at all. It was passed over because a compaction could cut the message, and JSON must
translate one twice.

**Cost.** A long revision is read twice, at the workers' priority. Old lists can be refused. A slow reader of keys that keep
changing can be ended part way, which gRPC's Go client reports as Internal. While two slow readers hold the seats, a third thing of
over 73 MiB is refused.

**Left.** The two seats are as large as what sits in them. A cached list, of at most 2 MiB, counts but is admitted at a 64th.

**Tests.** The first four in `tests/go/front/budget_test.go`; `the_hub_leaves_a_long_revision_to_one_read_for_all_who_want_the_same`;
`a_vast_claim_costs_others_no_room_and_only_two_lie_outside_the_budget`.

# A change of members seemed refused, and a new member reported lost disks

> Area: recovery. Status: current. Result: A change of members times out when its node stops.

**Found by** fault tests on real processes, once each.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| A change of members that had committed ended with "server stopped". Only a time-out means that the outcome is unknown | A change waited as a read does, and not as a write | It times out when its node stops | `a_change_of_members_whose_node_stops_has_an_unknown_outcome` |
| A new member started while one of two voters restarted. It logged "1 of 2 voters have empty disks", and named the cure for a lost majority | It counted every empty node as a voter, itself too | It counts itself only if it votes, and takes empty peers for members without a vote first | `empty_members_that_never_voted_are_not_reported_as_lost_disks` |

**Cost.** Beside a learner, an empty voter may leave that diagnosis out. Voters that have data, and `tidewater status`, ask each voter and still give it.

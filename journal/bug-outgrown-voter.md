# One full voter stopped every node's puts (operator-41, X17)

**Found by** a test of full disks on real processes (operator-41), and a comparison of the manual with the promises (X17).

**How it showed.** The store filled three disks, and one follower was down while most keys were deleted. It then
needed a snapshot, which did not fit beside its old checkpoint. It tried for ever, and its notice that the
store had outgrown it made the others refuse every put.

**Cause.** Nothing could free that node's disk but a deletion that could no longer reach it. That is also why the
others had to stop taking puts as soon as one voter was full.

**Fix.** A node stops puts for one full voter only if its own disk is likely to be next: if the store could not grow by half
there. So equal disks still stop together, with every voter current, and one much smaller disk is left behind. A node that is not serving does not ask the others to stop. If its log has stood still for 5 s for
lack of room, it asks a voter for the size of the store. If that would fit, it drops its history, and then
if need be its own checkpoint, holds its log off the room, and fetches a snapshot.

It gives up a checkpoint only on the word of a sound voter with room that has applied an entry which this
node's log lacks. A majority without it then holds everything that it does, and those nodes cannot do the
same, since they have that entry. It keeps its log and its vote, so a crash half-way leaves a node that has lost its checkpoint,
which peers repair. A disk that is mostly another program's is left alone, as that could take the room.

**Cost.** While a small voter is left behind, the cluster can lose one voter fewer. Until the snapshot is in, that node's folder is of no use for `backup --from-data-dir`.

**Tests.** `a_full_node_that_missed_the_deletion_makes_room_for_a_snapshot_that_would_fit`,
`puts_go_on_without_a_much_smaller_disk_and_a_deletion_brings_it_back`,
`an_outgrown_voter_stops_puts_only_where_the_disk_is_likely_to_be_next`.

## What stays (K33)

- A member whose disk something else has filled stays behind. It may acknowledge only what it has written, and it has
  already dropped all that it can spare. It catches up by itself once there is room.
- A node that has just started sends no snapshot or backup until it has read its values. Either holds every value, so
  neither could end before that read. Beginning sooner would only overlap the two, and a node that needs a snapshot asks the other voters in turn.

# One full voter stopped every node's puts (operator-41, X17)

**Found by** a test of full disks on real processes (operator-41), and a comparison of the manual with the promises (X17).

**How it showed.** The store filled three disks, and one follower was down while most keys were deleted. It then
needed a snapshot, which did not fit beside its old checkpoint. It tried for ever, and its notice that the
store had outgrown it made the others refuse every put.

**Cause.** Nothing could free that node's disk but a deletion that could no longer reach it. That is also why the
others had to stop taking puts as soon as one voter was full.

**Fix.** A node that is not serving does not ask the others to stop. If its log has stood still for 5 s for
lack of room, it asks a voter for the size of the store. If that would fit, it drops its history, and then
if need be its own checkpoint, holds its log off the room, and fetches a snapshot.

It gives up a checkpoint only on the word of a sound voter with room that has applied an entry which this
node's log lacks. A majority without it then holds everything that it does, and those nodes cannot do the
same, since they have that entry. It keeps its log and its vote, so a crash half-way leaves a node that has lost its checkpoint,
which peers repair. A disk that is mostly another program's is left alone, as that could take the room.

**Cost.** Until the snapshot is in, that node's folder is of no use for `backup --from-data-dir`.

**Test.** `a_full_node_that_missed_the_deletion_makes_room_for_a_snapshot_that_would_fit`.

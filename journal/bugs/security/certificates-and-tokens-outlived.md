# Certificates and tokens that passed outside their dates

> Area: security. Status: current. Result: A certificate's dates are waived only as far as the clock is shown to be wrong.

**Found by** reading the journal (K38, X21), and shown by the check of access.

## A certificate that starts in a year was accepted

**Cause.** A clock behind the date of the node's own certificate file waived every "not valid yet", so that a node can join after a
blackout has reset its clock. A file that was merely dated an hour ahead did the same.

**Fix.** The waiver follows the evidence. A clock before the node's own certificate, or over 26 hours before its file, has been
reset, and the true time may be anything up to that certificate's end. A smaller lead waives only twice itself.

**Cost.** A clock that is reset to within 26 hours before the file's date refuses much newer certificates until NTP comes, as one
that is reset to just after it always did. **Left:** a node with a reset clock cannot know which certificates have started.

**Tests:** `a_file_that_is_dated_an_hour_ahead_admits_no_certificate_of_a_later_year`, `a_clock_is_doubted_only_as_far_as_there_is_reason_to`.

## A connection outlived its certificate

[A later fix](connections-end-with-their-certificates.md) has replaced this one.

**Cause.** Dates were checked only at the handshake.

**Fix.** A client's connection is wound down once its certificate has expired. Closing them all at once would stop a fleet whose
renewal had failed, or every client of a node whose clock had jumped, where TLS alone lets them run on. So each client that does
not come back with a good certificate doubles the wait before the next, and each that does lets more go at a time.

**Cost.** A client that is moved reopens its streams, and a Lock call that was waiting fails.

**A bound.** With pacing alone, enough connections outlived their certificate for as long as the node ran. Now all are closed 24 hours
after expiry, by the date and by a monotonic deadline that is fixed at the handshake, so a clock that jumps does not bring it forward.
An hour was considered, but is too short to repair a fleet's renewal. Counting any new name as a return was tried for core-68, where renewed
clients come back at other nodes. `renewed_clients_count_as_lost.py` then passed. But one operator's handshake a second closed all 1,000
connections of an unrenewed fleet within a minute, in place of 6, in `a_fleet_is_sent_away_only_as_fast_as_it_comes_back`. So it was dropped.
Telling the two apart needs the other nodes' arrivals, which no node knows.

**What cannot be fixed.** Within those 24 hours, many expired connections that do not come back are closed slowly, a dozen an hour on each node: they
are just what that fleet looks like. Links between nodes are left open, since members' certificates expire together and closing
theirs stops the cluster.

**Tests:** `a_connection_ends_with_its_certificate`, `a_fleet_is_sent_away_only_as_fast_as_it_comes_back`,
`every_connection_is_closed_once_both_clocks_are_past_the_grace`.

## A 0.1.0 node never expired a new node's token

**Cause.** It reads a time on the lease clock as a far date.

**Fix.** While the cluster is in format 1, every node dates its tokens as 0.1.0 does. Nodes go on taking dates for one TTL after the
upgrade, in which the tokens that are in use are extended through the log.

**Cost.** Until then tokens depend on wall clocks, as in 0.1.0. A node that starts after the upgrade takes a dated token only once
it has been extended.

**Tests:** `TestANewNodesTokenEndsOnAnOldNode`, `TestATokenFromMidUpgradeOutlivesTheUpgrade`.

## A removed member's certificate attaches a replica

See [its own entry](removed-member-read-everything.md).

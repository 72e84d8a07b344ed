# A cut-off replica took new clients for 3 s

> Area: replicas. Status: current. Result: A replica is out of reach once no read has been confirmed for 0.7 s, and its source has not answered or is out of reach too.

**Found by** the review of cliffs (`cliff-6`).

**Cause.** A voter finds that it is out of reach by its probes, after 0.5 s. A replica sends none, so it served until it was no longer current.

**Fix.** A replica is out of reach once no read has been confirmed for 0.7 s, and its source has not answered or is out of reach too. It then sends starting clients away, as a voter does. An election, a full link or the loss of one source does not count.

**Left.** That moves only the clients that try another node by themselves: Go's and the Rust client. So `tests/known-bugs/core/cut_off_replica_takes_clients.py`, which uses the JSON gateway, was run with the change and still shows. A cut-off voter treats such clients alike, since a refusal would reach their programs as an error in every short cut.

**Tests.** `replicas::replicas_of_a_site_that_is_cut_off_send_new_clients_away_within_a_second` fails without the fix. `replicas_send_nobody_away_for_an_election_or_for_one_lost_source` is its counterpart.

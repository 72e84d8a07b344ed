# One pause or cut lengthened a node's leases by up to 5 s (partly open)

**Found by** recorded runs, three of five of which failed the usual bound on expiry. [An earlier entry](late-expiries-were-slack.md) traced that to the slack.

**Cause.** A node asks for twice the time that its last rounds took. A round that had waited out a pause or a cut counted in full, though the next one was quick.

**Fix.** A round of renewals that is still out looks every 100 ms for a pause of its process, or for the lack of a leader. It is then timed from the end of that outage, unless another came in the 10 s before. No lease ends early for it: an answer is still given only within the slack that was logged.

An abandoned lease of 8 s that was renewed across a cut of 2.7 s, on a node that then died, lasted 14.3 s. It now lasts 9.5 s.

**Cost.** If rounds really are slow after an outage, a renewal is made once more.

**Left** (`slack-1`). A node that is starved, or stalls again and again, still asks for more. The late leases [behind starved replicas](check-of-claims-and-late-writes.md) fit that, but were not traced. `tests/known-bugs/core/stalling_node_lengthens_a_lease.py` shows it, and its control is the case that was fixed.

**Test.** `freshness::an_outage_adds_no_slack_unless_another_came_shortly_before`.

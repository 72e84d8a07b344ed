# A sound voter stopped as foreign (K32)

> Area: recovery. Status: current. Result: A member stops only once the other cluster also dials it as one of its own members, as it does where a folder has really been misplaced.

**Found by** a review of the known limits (K32).

**How it showed.** A voter was down while the voters changed, and another cluster took their old URLs. If none of today's voters reached it within two election timeouts of its start, it stopped, with the advice to move its folder away.

**Cause.** Strangers at most of the voters' URLs were taken as proof that this node was the stranger.

**Fix.** A member stops only once the other cluster also dials it as one of its own members, as it does where a folder has really been misplaced. Until then it serves nobody, warns, and waits for its own voters.

**Cost.** A misplaced folder at an address that no cluster lists waits in place of stopping.

**Test.** `node::a_member_among_strangers_stops_only_once_they_claim_it`.

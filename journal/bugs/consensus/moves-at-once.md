# Updates of members' URLs that were sent at once all passed the guard (operator-68)

> Area: consensus. Status: current. Result: An update names the version that it was checked against, as a removal does.

**Found by** a test of the operator's tools on real processes (operator-68).

**How it showed.** Three `member update`s to dead URLs, one at each member, all succeeded. The cluster had no majority after its next restart.

**Cause.** Each was checked against the membership from before any of them.

**Fix.** An update names the version that it was checked against, as a removal does. The leader refuses an outdated one, and the node checks it again.
A leader of an older build ignores the field. It costs a further check when changes collide.

**Test.** `a_move_is_refused_if_the_members_changed_since_it_was_checked`.

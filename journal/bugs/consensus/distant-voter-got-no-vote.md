# A distant voter with a new disk got no vote under load

> Area: consensus. Status: current. Result: A member is also current if it has what was committed one to two seconds ago.

**Found by** the check of the core (`0.4/core2-3`).

**How it showed.** With a round trip of 400 ms and 8,000 entries a second, a wiped voter kept up and had no vote after 40 s.

**Cause.** An acknowledgement that was a round trip old had to be within 1,000 entries of the present commit index.

**Fix.** A member is also current if it has what was committed one to two seconds ago. The script's voter has its vote after 10 s.

**Cost.** A learner that is up to 2 s behind may be promoted. No promise rests on that margin: a voter counts only for entries that it has.

**Test.** `a_distant_member_gets_its_vote_though_thousands_of_entries_commit_in_a_round_trip`. With a write in every tick it passed without the fix, since a busy leader makes few entries.

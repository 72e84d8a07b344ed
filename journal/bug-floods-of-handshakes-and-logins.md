# Real clients waited behind handshakes and passwords

**Found by** reading the journal (K40). The figures below are single runs of the scripts in `tests/known-bugs`, on three cores of a busy machine.

## A flood of handshakes from many addresses

**How it showed.** With 700 strangers a second at a node on one core with an RSA key of 4,096 bits, real clients needed 16.7 s on
average to get in.

**Cause.** A long line serves its newest first. In a flood it never shrinks, so a client that was passed over waited out the limit of 10 s for nothing.

**Fix.** While fewer than half of a shard's handshakes lead to a request, a client that has waited 2 s is disconnected, and dials
again. The same clients then needed 5.3 s. In the storm model, a limit of 2 s takes the wide flood's ready p99 from 11.4 to 3.5 s.
A shorter limit for every line was tried there too: at 4 s, a blip with two nodes cut off lost three sessions.

**What cannot be fixed.** Before its handshake, nothing tells a real client at a new address from a stranger. So each try
succeeds only with the share of the flood that the node can serve.

**Test:** `a_client_that_is_passed_over_is_sent_away_in_a_flood_but_not_in_a_crowd`.

## Hundreds of passwords at once

**How it showed.** After a restart 400 users took 21 s to log in, and 278 lost their leases of 8 s meanwhile.

**Cause.** A renewal waits for its login, and the lease clock did not know.

**Fix.** The wait of the latest right password counts as the front end's lag while more are queued, so the clock stops or runs at
a quarter of its speed, as for any other lag. Then 250 users that took 13 s lost none. Guesses cannot keep that up, since a node checks a right
password only once.

**Cost.** Dead holders' leases end that much later, within the bounds for nodes that are behind.

**What cannot be fixed.** The logins take as long as before. Each password must cost one run of bcrypt on a node that has just
started, or something cheaper to guess at would have to be on its disk. A queue of over about four TTLs still costs sessions: 124 of 400, in a run that took 43 s.

**Test:** `only_right_passwords_that_wait_with_others_behind_them_count_as_lag`.

## Logins that give up and try again (core-69, open)

**Found by** a tester of the fix above.

**How it shows.** After a restart, users who give up a login after 1 s and try again lose their leases of 8 s: 76 to 88 of 200 in three runs. Patient ones lost none.

**Cause, from reading.** `Passwords::lag` is the wait of one attempt. A cancelled one is dropped, so no wait reaches the 2 s at which the lease clock slows.

**Not tried.** The lag could be the time for which right passwords have had others queued behind them, without a break.

**Script:** `tests/known-bugs/impatient_logins_lose_sessions.py`.

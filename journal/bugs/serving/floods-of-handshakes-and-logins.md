# Real clients waited behind handshakes and passwords

> Area: serving. Status: current. Result: While fewer than half of a shard's handshakes lead to a request, a client that has waited 2 s is disconnected, and dials again.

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

## Logins that give up and try again (core-69)

**Found by** a tester of the fix above.

**How it showed.** After a restart, users who give up a login after 1 s and try again lost their leases of 8 s: 76 to 88 of 200 in three runs, and 28 in a later one. Patient ones lost none.

**Cause.** `Passwords::lag` was the wait of one attempt. A cancelled one is dropped, so no wait reached the 2 s at which the lease clock slows.

**Fix.** A password's wait counts from its first attempt. The same users then lost none.

**What failed.** The lag was first the time for which right passwords had kept the queue from emptying. That kept the sessions too. But a test of the fix showed that a brisk stream of first logins, of which none waited a second, then all but stopped the clock.

**Test:** `a_login_that_is_given_up_and_repeated_has_waited_since_its_own_first_attempt`.

Both scripts had stopped measuring this. Since a lease without keys is closed to other tenants, their users could not renew root's leases at all. They were given the root role for these runs.

## Logins that are overtaken (0.4/fix17-1)

**Found by** a tester of the fix above. 0.4.0 has it too. The first version of that fix, which failed, did not.

**How it showed.** After a restart, 30 holders on one host logged in, while 400 users on hosts of their own did so three at a time. The holders waited 29 to 37 s, and 29 lost their leases of 8 s.

**Cause.** The lag was the wait of the last right password. The queue goes by rank, so prompt newcomers hid the wait of those that they overtook.

**Fix.** The age of a waiting check cannot count, since it may be a guess. So the oldest check goes first, at most once in 300 ms and once for each right password. The lag is the longest wait of the last second's right passwords. The holders then waited up to 10 s and lost nothing, in both runs. The impatient users lost nothing either, and a dead lease of 8 s lasted 8.2 s in the brisk stream.

**Cost.** While right passwords keep coming, up to about three guesses a second can go ahead of them.

**What is left.** If the oldest checks are guesses or have been given up, the wait of right ones behind them stays hidden.

**Test:** `prompt_logins_do_not_hide_the_wait_of_a_right_password_that_they_overtake`.

## A queue of over four TTLs (0.4/M22)

**How it showed.** 800 users took 60 s to log in on one thread, and 432 lost their leases of 8 s.

**Cause.** The clock ran at a quarter of its speed, however long the wait had been.

**Fix.** A front end that is over 4 s behind asks for as many times as long as it is seconds behind, up to 64. So the clock moves about 3 s in the first minute, and a session of 8 s outlasts a queue of about three minutes. The same users took 70 s, and lost none. A stop was not chosen, since one hung thread on a sole node would then keep every dead lock.

**Cost.** Dead holders' leases wait too, as they do while most nodes have a hung client thread.

**What is left.** etcd's Go client gives a session up by itself after one TTL. A queue on only a few nodes holds the clock only by its budget.

**Test:** `it_runs_the_slower_the_longer_clients_have_waited_in_most_front_ends`.

## Sessions that wait for a handshake (0.4/M22)

**How it showed.** In the first flood above, 40 clients dialled to renew leases of 8 s. The last got in after 15 s, and 15 leases had expired.

**Cause.** The lease clock knew nothing of the line for handshakes.

**Tried.** While some address had had no turn for 1.5 s, the node counted as 2 s behind. The same clients then lost none, though the last took 12 s.

**Why it was undone.** A tester's script (`0.4/fix17-2`) sent one node 700 ClientHellos a second from many addresses, without a certificate. A dead lease of 8 s then lasted 32.7 s in both runs, against 8.3 s before, while reads on an open connection took at most 0.1 s. That breaks the bound of 13.3 s, at the will of strangers, and whether or not any session has to dial. A node cannot tell who waits until the handshake is done.

**The bug is open.** `tests/known-bugs/handshake_flood.py` shows the wait.

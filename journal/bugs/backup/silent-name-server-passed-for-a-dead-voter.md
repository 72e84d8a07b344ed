# A voter whose name server was silent passed for dead

> Area: backup. Status: current. Result: A dial that runs out of time after that handshake now counts as a rejection, for the command, the founder's last check and the successor's warning.

**Found by** a tester's script on real processes (`0.4/fix19-2`). 0.4.0 has it too.

**How it showed.** A survivor's certificate was admitted by a DNS name, and the voters' name server stopped answering. `takeover` exited with 0 beside three serving voters, and both clusters granted one lock.

**Cause.** The look-up outlasted the greeting's 3 s, so no refusal was sent. The caller took the time-out for silence, although the voter had just finished a TLS handshake with it.

**Fix.** A dial that runs out of time after that handshake now counts as a rejection, for the command, the founder's last check and the successor's warning. The error keeps its kind, so links between members behave as before.

A shorter limit on the look-up was weighed. It would refuse peers whose look-ups are slow but succeed today, and would not help with voters of 0.4.0.

**Cost.** A member that is paused or cut off just between its handshake and its answer makes that run of the command fail. It can be run again.

**Left.** A hang-up before the limit still counts as silence, since a survivor that restarts for the takeover does that. So does a voter of 0.4.0 that refuses the caller's address at once.

**Test.** `no_takeover_runs_beside_a_voter_whose_name_server_is_silent` fails without the fix.

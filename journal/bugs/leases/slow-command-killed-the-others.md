# One command that was slow to die made `assign` kill all the others

> Area: leases. Status: current. Result: The worker asks the kernel whether the supervisor has died or is stopped.

**Found by** the check of locks (`0.4/locks-6`).

**How it showed.** A partition had to move while its command was in a write to a stalled disk. The worker killed the commands that should have stayed, and exited with 1.

**Cause.** A supervisor counted as dead if it had not reported 1 s after SIGKILL was due. A sound one reports only when the last process has gone.

**Fix.** The worker asks the kernel whether the supervisor has died or is stopped. Until then it keeps that partition, and waits.
It also sends SIGKILL to that one job itself, so a supervisor that is stuck in some other way leaves nothing running.

**Test.** `a_command_that_is_slow_to_die_keeps_its_partition_and_spares_the_others`.

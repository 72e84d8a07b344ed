# `register` never stopped a script that had a trap

> Area: discovery. Status: current. Result: Only SIGHUP goes to the first process alone.

**Found by** a tester's review of the latest fixes (0.4/fix9-3). Under `register -- COMMAND`, a script with a TERM trap and a server in the foreground outlived three SIGTERMs. 0.4.0 stopped it.

**Cause.** [The fix for reloads](checks-and-commands-misjudged.md) sent every signal to the first process only. A shell puts off a trap until its foreground child ends, and that got no signal.

**Fix.** Only SIGHUP goes to the first process alone. SIGTERM and SIGINT go to all, as in 0.4.0. Signalling all only at a second SIGTERM was rejected, since service managers send one.

**Cost.** As in 0.4.0, a worker that leaves SIGTERM at its default ends at once, with its request. The instance has been deregistered by then, and `--stop-delay` lets requests finish.

**Tests.** `a_script_with_a_trap_is_stopped_while_its_server_runs_in_the_foreground`. `a_hangup_reaches_the_command_and_not_its_workers` still holds.

# Two small faults in the commands are open (clients-70, clients-71)

> Area: operations. Status: current. Result: Open when written: odd ids merge, and one exit code is wrong.

**Found by** the check of the clients and connectors. No fix has been tried, for lack of time.

**clients-70.** `discover` lists two instances as one if their ids differ only in bytes that are not UTF-8. `Instance::id` is a `String`, made lossily, and the command keys its list by it. `register` cannot make such an id. `tests/known-bugs/discover_merges_odd_ids.py` shows it.

**clients-71.** `tidewater lock` exits with 1, and not 128 and the number, if a real-time signal ends its job. nix's `waitpid` has no name for such a signal, so `reap` loses the status. `tests/known-bugs/real_time_signal_exits_with_1.py` shows it.

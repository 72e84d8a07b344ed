# The old majority served before its successor's call arrived

> Area: backup. Status: current. Result: A call begins every tenth of a second, whatever has become of the last.

**Found by** following the guide (sites-1), and a tester's script (`0.4/takeover-5`). [Two](lost-site-returns.md) [entries](paused-site-serves.md) have the earlier fixes.

**What has no fix.** Take an old majority that hears nothing from the survivors. In one world they are dead, and it must commit, by P8. In the other they have taken over, and are cut off or slow. It has the same disks and gets the same messages in both, so it commits in both. Waiting longer only moves the moment. `tests/known-bugs/takeover/old_majority_returns.py` shows this.

**What had one.** Only replicas had survived, every link was up, and the voters started just as their machines stopped dropping packets. They acknowledged writes in 4 runs of 6, up to 147 of them. Each call to a dark machine took a second to fail, and the next waited for it.

**Fix.** A call begins every tenth of a second, whatever has become of the last. Writes were then acknowledged in 2 runs of 18, up to 30, between the start and the next call. So a member that restarts also holds its clients' reads and writes back for 0.2 s after it has loaded its checkpoint. None was acknowledged in 30 runs.

**A fault of that fix** (`0.4/fix12-6`, from a tester's check of it). Each call had its own runtime, and so about five open files. With seven dark machines, a node that was full of clients stopped with "Too many open files". The calls now share a runtime, and their number is bounded. At 640 clients that node has 787 files of 1,024.

**Cost.** Up to 12 open calls to each lost member and 96 in all, but at least one to each, for 30 days. With more than eight lost URLs, calls to a dark one can therefore come less often than ten times a second. Every restarted member answers its first read or write up to 0.3 s later.

**Tests.** `a_lost_member_is_called_again_while_earlier_calls_hang`, `calls_to_many_lost_members_keep_few_connections_open` and `after_a_restart_clients_wait_for_a_successors_call`.

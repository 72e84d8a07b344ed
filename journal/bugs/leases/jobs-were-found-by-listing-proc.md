# Jobs ran beside their successors, because they were found by listing `/proc`

> Area: leases. Status: current. Result: A supervisor follows `/proc/PID/task/*/children` down from itself, and kills as it goes.

**Found by** the check of locks (`0.4/locks-2`, `0.4/locks-7`).

**How it showed.** An `assign` worker with 768 commands was cut off, and all of them ran for up to 8 s beside their new owner.
Under `hidepid`, a job with a file capability got no signal at all when `tidewater` was killed.

**Cause.** Before any signal, a supervisor read every process of the machine. All supervisors did so at one moment, so the work grew with the square of their number.
And that listing lacks a process that `/proc` hides.

**Fix.** A supervisor follows `/proc/PID/task/*/children` down from itself, and kills as it goes. Its own list names even a hidden child.
A hidden process's children get SIGTERM through their group, and SIGKILL once they have been adopted.

With that alone, 2,048 commands that ignore SIGTERM stopped in time on two cores. Of 4,096, 344 still overlapped, by up to 0.8 s.
So a command's deadline is now 3 ms sooner for each that was running when it started, divided by the number of cores. With 1 ms, 28 still overlapped.

At first the head start could be half of the TTL. The check of this change showed that commands were then stopped in outages of 0.44 TTL, which they must outlast (`0.4/locks3-1`).
Now `assign` renews ten times in each TTL, and refuses a head start that this does not make up for. The default TTL allows 633 partitions for each core.

**Cost.** Twice the renewals for each worker. Many partitions on few cores need a longer TTL, however many workers share them. A kernel without `CONFIG_PROC_CHILDREN` runs no job, and says why.

**Left.** Separate `lock` commands on one machine do not know of each other, so thousands of them with one deadline get no head start.
A hidden process's child in a group of its own gets SIGKILL without SIGTERM.

**Tests.** `a_supervisor_signals_its_job_without_reading_the_machines_other_processes`, `a_job_that_proc_hides_is_terminated_and_then_killed` and
`a_worker_refuses_more_commands_than_it_could_stop_in_time`. Only the find's script runs thousands of commands.

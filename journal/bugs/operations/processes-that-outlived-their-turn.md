# Processes that outlived their lock or their revision

> Area: operations. Status: current. Result: The command runs under the supervisor that `lock` uses.

**Found by** testers' scripts (rust-17, and rust-14, which is K16).

## `watch` with a command

**How it showed.** After SIGTERM and a restart, a child of the first run finished last, so an old value replaced a newer one.

**Cause.** `watch` signalled and awaited only its direct child.

**Fix.** The command runs under the supervisor that `lock` uses. Unless it succeeds, all of it ends before `watch` does. What a successful command leaves behind is spared, as before, since that may be a daemon which it has restarted.

**Cost.** One more process for each revision.

## `lock` with both its processes killed

**How it showed.** A job's child ran on beside the next holder's job.

**Cause.** The parent-death signal reaches only the first process.

**Fix.** `job/tether.rs`: the supervisor holds sockets that make the kernel send SIGKILL to a process or group when it dies. Without a terminal the job shares the supervisor's group, which is tethered before it starts. Other processes are tethered as they are found, within 2 s. A cgroup would need somebody left to kill it, and a PID namespace needs privileges and hides other processes from the job.

**Cost.** Without a terminal, a signal to the caller's process group reaches the job only if `lock` passes it on. The supervisor reads `/proc` every 2 s.

**Left.** A process that began in the last 2 s, under a terminal or in a new group, escapes the double kill. One of another user cannot be signalled at all.

**Tests.** `watch_leaves_nothing_running_of_a_revision_that_it_will_run_again` and `a_job_ends_even_if_holder_and_supervisor_are_both_killed` in `crates/tidewater/tests/processes/jobs.rs`.

## Two regressions: progress-22 and progress-23

A tester of that fix found both. `watch` adopted the daemon that a step had left, and reaped only between steps, so a script that
killed the daemon and waited for it to go hung for good. `watch` now stops adopting before the step's supervisor exits. And after
SIGINT the supervisor waited for children that ignore it; it now stops them once the first process has ended.

Test: `jobs::watch_adopts_no_daemon_and_an_interrupt_ends_a_child_that_ignores_it`.

## A third: progress-24

Under `ulimit -n 256`, a job of 140 process groups had its supervisor spend every descriptor on tethers. It could then list no
process, and the job ran on beside its successor. Tethers now take at most half of the descriptors.

Test: `jobs::a_job_of_many_groups_is_stopped_under_a_low_limit_on_descriptors`.

## Large jobs and many jobs: clients-46, clients-47

**Found by** a test of that fix on real processes.

- A job of 200 process groups kept 73 running beside the next holder after both processes of `lock` were killed. The supervisor
  held at most 128 tethers. It now raises its own limit on descriptors once the job has started, and uses half of that.
- Sixty idle jobs used 0.7 cores, since each supervisor read every process of the machine every 2 s. A process that is not a
  descendant can never become one, so it is now read once. The tester proposed `/proc/PID/task/*/children`, which not every kernel
  has, and which may skip a child while another exits.

Cost: two descriptors for each group of a job. A look still lists the names in `/proc`.

**Tests:** `jobs::so_does_a_job_of_more_groups_than_the_soft_limit_on_descriptors_allows`, and the unit test in `job/descendants.rs`.

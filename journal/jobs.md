# A lock's job

> Area: leases. Status: current. Result: A lock covers every process that its command starts.

## The problem

`tidewater lock` waited for its direct child and signalled one process group. With `sh -c './job; echo done'`, a
SIGTERM ended the shell at once, and the lock passed on while `./job` ran for 2.9 s more. A job under `timeout`
has a group of its own, and ran to its end, 9 s, beside the next holder. Both were found by writing ordinary
shell jobs, not by the fault test, which had never started a child.

## Options

| Way to find the whole job | Why not, or why |
|---|---|
| An inherited descriptor, as `flock` has | It tells when the job has ended, but not whom to kill, and many programs close what they inherit |
| A cgroup, or a PID namespace | Complete, and needs privileges or delegation that cron does not give |
| The holder as a subreaper | Finds everything, but a holder that is killed or paused stops nothing |
| **A supervisor process as a subreaper** | Chosen. It costs a process, and holds only a deadline, which each renewal moves |

None was timed: the choice is about which cases are covered. The supervisor is told an absolute time on the clock
that counts a suspend, so a message that waits in the socket cannot extend it.

## Signals

The job used to get a group of its own and the terminal. Ctrl-C then never reached the calling script, which went
on to its next step. Since descendants are now found by parentage, the job stays in the caller's group, and all the
terminal code went. The holder forwards a Ctrl-C only to processes outside that group, as many programs take a
second one to mean "stop without cleaning up".

My first draft had the holder kill every remaining child once the job had ended. A shell that runs
`exec tidewater lock ... > >(tee log)` leaves its `tee` as our child, so children from before the job are spared.

## Freeing a lock after an outage

Leases do not age while the cluster is down, so a holder that gave up in an outage kept its lock for a TTL after it.

| Option | Trouble |
|---|---|
| `lock` exits only once it has revoked | The caller hears of the loss only when the cluster is back, and cron's runs pile up |
| A note on disk, for the next `lock` on that host | Does nothing for a waiter on another host |
| **A detached process that tries for 20 TTLs** | Chosen. A service manager that kills the whole unit ends it too, and the lease then expires as before |

## What stays possible

A job overlaps its successor if its machine is paused, if it runs as a user whom we may not signal, or if holder and
supervisor are both killed and the job has children. Only the fencing token helps there.

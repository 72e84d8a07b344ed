# Health checks misjudged services or left processes, and a reload killed workers

> Area: discovery. Status: current. Result: Only an HTTP check's status counts, and SIGHUP goes to the first process.

**Found by** the tests of discovery (0.4/discovery-3, 0.4/discovery-15, 0.4/discovery-16) and trials of public reports about other stores (0.4/field-3, 0.4/field-6).

| How it showed | Cause | Fix |
|---|---|---|
| An HTTPS check failed on an answer of 200 | An error in the body, or in closing, outranked the status | Only the status counts once it has come |
| SIGHUP through `register -- COMMAND` killed the workers | A lock's job is signalled whole, and `register` shared that code | SIGHUP goes to the first process only |
| Checks under `su` or `timeout` piled up on a hung service | Only the shell's group was killed | A time-out stops every descendant, and then kills them |
| Checks under BusyBox's `timeout` left zombies | `register` adopts orphans, and collected only those in a check's group | Each check begins by collecting every child that no check waits for |

**Cost.** A shell script that traps SIGHUP while its server runs in the foreground no longer has the server signalled too. A check passes although the body after its status is cut short. Each command check reads its process's list of children.

**Tests.** `discovery::services`, and `only_the_status_counts_if_the_connection_then_breaks`.

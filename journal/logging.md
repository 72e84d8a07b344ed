# A log that nobody reads

> Area: operations. Status: current. Result: A thread of its own writes log lines, and drops those that nobody reads.

Lines were written by the thread that logged them. With every stderr pipe full, the first line about a dead peer stopped the consensus thread for good, while `/livez` passed (`TestHungLogReaderStopsNeitherWritesNorAnExit`).

| Option | Outcome |
|---|---|
| Make stderr non-blocking | The flag is shared with whoever else holds the pipe, and does nothing for a file on a stuck disk. |
| `tracing-appender` | Not tried. Its queue is counted in lines, not bytes, and it is flushed by dropping a guard, which a panic that aborts never does. |
| **A queue of 1 MiB and a thread for each output** | Chosen. |

Two more writes could hang, and both come just before an exit that a supervisor waits for: a panic's message, and the error that `serve` ends with. The first goes through the queue. After the second, a timer ends the process. A node that is killed may lose the lines that it had queued.

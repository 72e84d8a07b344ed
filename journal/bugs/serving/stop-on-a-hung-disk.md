# A node whose disk hung did not exit on SIGTERM (stop-1)

> Area: serving. Status: current. Result: A thread with its own signal handlers ends the process after 20 s.

**Cause.** A clean stop writes to the disk, and joins the threads that do. A stop after a fatal error does the same.

| Option | Verdict |
|---|---|
| A timeout around the wind-down | Not built. Dropping the node or the runtime joins the same threads, and the main thread may itself wait for a lock |
| A thread with its own signal handlers, which ends the process | Chosen |

The deadline is 20 s, below the 30 s after which systemd and Kubernetes send SIGKILL, or 3 s after a second signal. To the store it is a crash, so no acknowledged write is lost.

**Left.** A thread in an uninterruptible wait in the kernel keeps any process from ending, even on SIGKILL.

**Test.** `TestLeaderWhoseDiskHangsExitsOnSIGTERM`. Without the fix the node still ran after 60 s.

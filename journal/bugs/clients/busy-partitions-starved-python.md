# Hundreds of busy partitions starved a blocking Python client

> Area: clients. Status: current. Result: A partition's `is_held()`, which work calls before each step, asks the client's thread for a sign of life five times a second.

**Found by** a worker with 256 threads that each compute for 2 ms in every 22 (0.4/python-16). Its grants ended 413 times in a minute, with no fault.

**Cause.** The client's thread needs the interpreter back after each system call, and waits for it among all the busy threads. Renewals took longer than the TTL.

**Fix.** A partition's `is_held()`, which work calls before each step, asks the client's thread for a sign of life five times a second. If that is 0.2 s late, the threads sleep there until it has come, and then for 0.1 s more. No grant ended in the same minute.

**What failed.** At first each thread went on as soon as the answer had come. The client's thread then got one turn of its loop each time, and grants ended 622 times.

**Cost.** In a starved worker `is_held()` can take up to 2 s. It reads the clock afterwards. Threads that never call it, or that are the program's own, can still starve the client.

**Test.** `test_a_partitions_thread_makes_way_for_a_starved_client`.

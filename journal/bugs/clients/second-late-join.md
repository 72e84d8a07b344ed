# A second late join kept a Rust instance's key

> Area: clients. Status: current. Result: The client looks again if its repair loses to another late attempt.

**Found by** `a_join_that_lands_after_a_start_without_attach_takes_no_leadership_and_its_keys_return`, which hung in 3 of 12 concurrent runs.

Five attempts landed after the client had gone on over etcd's API. If one came between the client's read and its guarded put, the client took it for another process, and waited for that lease to expire. Go's module already read again after each repair.

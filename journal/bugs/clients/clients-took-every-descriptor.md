# Clients took the descriptors that the node needed (files-1)

> Area: clients. Status: current. Result: The node keeps at least 384, also while it starts, and refuses to start under a limit below 512.

**Cause.** Under a low limit on open files, the node kept only a quarter from its clients, but its own needs do not shrink with the limit.
An idle lone node held 43 descriptors on one core and 51 on three. History may open 128 more, and monitoring 32.

**Fix.** The node keeps at least 384, also while it starts, and refuses to start under a limit below 512. Shrinking each cache to fit the limit was not built: so small a limit serves no fleet.

**Cost.** A limit of 1,024 allows 640 clients, where it allowed 768. From 1,536 on, the number is as before.

**Tests.** `clients_leave_descriptors_for_history_and_peers_under_the_lowest_limit`, `a_node_does_not_start_with_too_few_descriptors_for_its_own_files`.

# The tests' proxy could not keep up with a dozen nodes that dialled together

> Area: testing. Status: current. Result: One search for a socket's owner serves all the connections that wait.

**How it showed.** On busy cores, `TestRollingUpgradeOfReplicasInTiers` never recovered from its first restart: every dial of a peer timed out for over a minute.

**Likely cause.** The proxy read every node's descriptors for each connection, also for one that had been given up, and nodes whose dials timed out dialled again. In a run that passed, those searches took 20 s of CPU, a quarter of the test process's. No profile was taken of a run that failed.

**Fix.** Searches take turns and note every socket that they pass, and a closed socket starts none. They now take 4 s.

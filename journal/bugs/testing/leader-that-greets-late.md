# A fault test found no leader in a cluster that had one

> Area: testing. Status: current. Result: The search for the leader now waits for a late greeting, and reports what each node said.

**Found by** `TestPromisesHoldUnderEveryFault/2`, which failed once with "no node leads" on a starved machine. Its clients' puts and
renewals went on at their usual rate, so the cluster had a leader. The nodes' logs were lost, and the cause below is likely but not proved.

A node whose process is paused again and again wants no clients, and greets them after 1.8 s. It stays the leader while it may not step
down, as after another leader has just done so. The tests asked each node for its status over a new connection, and waited 1 s.
Pausing two leaders in turn, for 220 ms in every 520, gave the same error for a few seconds while the second one led.

After 3 s without a leader the probes now wait 3 s. `TestLeaderIsFoundThoughItGreetsLate` covers it.

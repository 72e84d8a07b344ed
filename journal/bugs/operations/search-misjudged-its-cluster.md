# `--find-limit` misjudged the cluster that it was given

> Area: operations. Status: current. Result: it asks every node for other users, waits for nodes that are down, and counts what its puts add.

Each was seen on three running voters.

| What happened | Cause | Now |
|---|---|---|
| A search began while a client watched through an edge | Only the nodes of `--endpoints` were asked for their watches and reads | The other members, replicas and edges are asked too |
| With the leader killed in its first trial, it halved the fleet down to one instance, and said `FAILED in a blip with all voters up` | Only `two-down` looked at which nodes serve. Clients with one endpoint knew only the dead one | Each trial waits for the right number, and the search is inconclusive without them |
| Puts of 200 KB on data keys of 100 bytes filled the quota | The estimate took each key at its loaded size | It adds what the trial's puts can add |
| `--up-to 0.5` could exit with 0, though the fleet was never played (from reading) | Any bound from 0.1 was taken | The least is 1 |

The test of a whole search failed 6 times of 9 on starved cores, where a chance election fails a trial. Its nodes now have an election timeout of 20 s. It asserts the same, and no longer needs to run alone.

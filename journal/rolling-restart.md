# Restarting every node in turn

```sh
tidewater drill rolling-restart --instances 40000 --cores-per-node 3 --warm-up 15 --duration 30
```

Five nodes with 2 GB each get SIGTERM one after another under the full fleet, with no pause between them. Single runs on 26 quiet cores. Both passed all 15 checks: no session or event was lost, and the only elections were hand-overs.

| p99 during the restarts | Greeting clients at once | Greeting them once caught up | Left alone |
|---|---|---|---|
| Put | 1,458 ms | 135 ms | 8 ms |
| Event delivery | 2,753 ms | 1,720 ms | 197 ms |
| Renewal | 243 ms | 231 ms | 25 ms |
| Refusals | 4,129 | 653 | |
| All five restarted in | 13.1 s | 13.4 s | |

## Why puts took seconds when writes never paused for more than 0.07 s

A restarted node loads its checkpoint and then replays its log for up to 3 s. It took connections in that time, and knew a leader, so it got a fifth of the puts. It held each for 400 ms and refused it with a hint of up to a second. The drill obeys hints; etcd's Go client does not, but it also sends calls to every node that has greeted it, and would sit through the hold.

| Option | Outcome |
|---|---|
| Make the drill skip nodes that fail the health check | Improves the figure and helps no user. |
| Refuse at once | Clients that never retry would fail on a node that is a moment from ready. |
| **Leave new connections in the kernel's queue until the node serves** | Chosen. A Go client uses its other endpoints, and a client with one endpoint waits. |

The price is that `/livez` and `status` on the client port get no answer meanwhile. So the wait ends after 5 s, or after an election timeout if the node finds no leader. A separate metrics port answers throughout.

## What remains

Each stop moves 8,000 to 16,000 clients at once, with 20 watches each. The other nodes and the generators are then saturated for about a second, which is the delivery figure. Draining over several seconds would spread that, and was not tried. Nothing moves clients back, so the last node restarted ends with none.

# Restarting every node in turn

> Area: consensus. Status: current. Result: Measures a restart of five nodes in turn under 40,000 instances.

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

The price was that `/livez` and `status` on the client port got no answer meanwhile, so the wait ended after 5 s. That was too short for a node that needs a snapshot: it took Go clients while it loaded, and one health check, blocked on the state's lock, froze their shard for 11 s and cost sessions.

| Option | Outcome |
|---|---|
| Stay out of `accept` until the node serves, as etcd does | A restart probe on the client port would kill a node that is recovering. |
| Answer HTTP/1 and hold HTTP/2 | Over TLS, curl and Kubernetes' probes use HTTP/2, and so does `tidewater status`. |
| **Withhold HTTP/2's settings until the node serves or the client sends a request** | Chosen. gRPC's libraries wait for the settings and so stay away. Probes do not wait, and are answered. |

`etcdctl endpoint status` hangs on such a node. One that has served and then lost its leader still greets, since that is when an operator most needs it.

Reports try the state's lock for 50 ms and then use the last figures. Publishing them from apply would be exact, but would add to every entry for the sake of a call a second.

## What remains

Each stop moves 8,000 to 16,000 clients at once, with 20 watches each. The other nodes and the generators are then saturated for about a second, which is the delivery figure. Draining over several seconds would spread that, and was not tried. Nothing moves clients back, so the last node restarted ends with none.

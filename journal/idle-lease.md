# One idle lease

> Area: leases. Status: current. Result: An idle leader logs the lease clock once a second, not every 50 ms.

While any lease existed, the leader logged the lease clock every 50 ms. Each entry is a sync of 4 KiB on every node, so 7 GB a day.

| Option | Verdict |
|---|---|
| Log nothing until the next deadline | Every election would restart a long lease, and its time to live would stand still |
| Steps in proportion to the nearest deadline | About 900 entries for an hour's lease, but a time to live up to 28 s too high, unless asking became a write |
| Longer gaps between measurements | A leader that was paused could not be told from one that was idle |
| **Measure every 50 ms as before, and log once a second while no lease ends within a minute** | Chosen: 0.71 GB a day against 7.05, over 15 s each. A twentieth of the entries, but each also moves `log/synced`. A time to live is in whole seconds anyway |

etcd writes nothing here, and pays by restarting leases at an election.

## With authentication on

Tokens expire by the same clock, and the state does not know how short their life is, so at first authentication kept the 50 ms steps.

| Option | Verdict |
|---|---|
| Long steps, and tokens dated as before | A token is dated from a clock that is up to a second behind. With a TTL of one second it could end at once |
| Tell the leader the TTL, and keep short steps if it is under a minute | Nodes' flags may differ, and short TTLs would still pay in full |
| **Long steps, and date every token a second later** | Chosen. A token never ends early for it, and may outlast its TTL by three seconds: this one, the rounding, and a step |

# A Python package in place of the recipes

> Area: clients. Status: current. Result: A typed package for blocking code and asyncio replaces the recipes.

The Python recipes were four files to copy. They took three threads for a session and one more, with a connection, for each lock. They could not log in, try a lock, put a deleted key again or run under asyncio.

## The transport

Only the last option was built, so the others have no numbers.

| Option | For | Against |
|---|---|---|
| Keep etcd3gw and `requests` | The recipes' code | A watch blocks a thread, and a call cannot be cancelled |
| `grpc.aio` | One connection, and progress requests on an open watch | A binary dependency, and generated code that ties the user's protobuf version |
| The JSON gateway, on asyncio and `h11` | One small dependency. The client owns its sockets, so it can knock and end a call | A connection for each watch and each call in flight |

The logic is written once, for asyncio. The blocking classes run it on one thread.

A proxy may pass on an HTTP/1.1 request only once it is whole, so a watch cannot ask for progress later. Views therefore confirm themselves by watching again, as the recipes did. That is a new connection every 5 s on a busy store, and the first thing to change for a large fleet under TLS.

## The time to join

Five nodes shared one core and the fleet had another, without TLS. The machine's load average was 48 to 94 on 32 cores. Each figure is for the second fleet of a blip, of 100 instances over 10 s.

| Run | Go p50 | Python p50 | Go p99 | Python p99 |
|---|---|---|---|---|
| 1 | 19.2 ms | 15.6 ms | 30.8 ms | 27.0 ms |
| 2 | 13.8 ms | 17.7 ms | 27.1 ms | 31.7 ms |
| 3 | 17.3 ms | 17.2 ms | 25.9 ms | 42.9 ms |

The comparison favours Python: its `join` does not wait for the watches, and its fleet makes no background puts. That fleet took 15 to 16% of a core, so one that overloads a cluster did not fit on the cores at hand.

## What went wrong

The client first limited its calls in flight to eight in all, to bound its connections. Eight writes to a frozen node, which may not be repeated and so wait out their time, then held up every other call but renewals and reads of the session's keys. A read still had no answer after 60 s. The limit is now for each node.

## Does the test of beliefs see this client's mistakes?

Ten rounds passed, with 119 grants. Each of three planted bugs failed the first round.

| Planted bug | Caught as |
|---|---|
| A lease is trusted for three TTLs | Work after a successor began |
| A view is never stale | A key missing for 4 s without a warning |
| A write drops its fence | A write after a successor began |

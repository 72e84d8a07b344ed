# The Java client

> Area: clients. Status: current. Result: A library with one connection and one thread replaces the recipes.

## The problem

The Java recipes were files to copy, in the default package, which a packaged class cannot import. A lock cost three threads and a
read every second, and a waiter polled every 20 ms. Each followed range had a stream of its own, on a second connection.

## What to build on

| Option | Result |
|---|---|
| Package the recipes, on jetcd | Not built. jetcd opens a stream for each watch, and the recipes already worked around its balancing, its redialling and its logins |
| gRPC, with jetcd's generated messages | Begun and dropped. In 0.8.6 a comparison has no lease and a watch's creation no id, and locks need both |
| gRPC, with messages generated from `crates/wire/proto` | Chosen. The build fetches `protoc` through Maven. The classes are in `tidewater.wire`, so they do not clash with jetcd's |

The rules for sessions, grants and views are the Go module's. Java 17 has no cheap threads, so one thread owns a client's state, and
the work is callbacks in nested scopes, which do the job of Go's contexts. A test holds 500 locks, with 500 waiters, on under 25 more threads.
Knocks, learned endpoints, sites and view files were left out for lack of time.

The recipes' 32 scenarios passed with their checks unchanged. The test of beliefs passed 21 runs of 21, three at a time on three cores.

## What the new tests found

- `Instance.session()` waited for ever during a drain, because deregistering forgot the lease.
- A grant still said that it was held just after `Client.close()` had returned. Closing now waits for the client's thread.
- The test of a request that lands after its lock's release timed out once. Its relay could deliver the request together with its
  cancellation, so that there was nothing to undo. The relay now drops the cancellation, and the test then passed 20 runs of 20.

## The time of `join`

500 instances start 20 ms apart in one process, each with a new client. Each registers, follows ten services and enters one of 50
elections. Three nodes share one core, and the clients two, without TLS. The machine was busy with other work, so only the ratios
mean much. This is far smaller than a blip. The times are in ms, for three runs.

| Client | Median | p99 |
|---|---|---|
| Go, a process's first fleet | 6.2, 6.7, 6.8 | 26, 40, 68 |
| Java, a process's first fleet | 15.6, 20.9, 20.1 | 974, 1,233, 1,633 |
| Go, its second fleet | 5.9, 8.6, 7.1 | 14, 78, 43 |
| Java, its second fleet | 8.6, 10.7, 12.3 | 31, 37, 30 |
| Go, one instance in a new process | 7.9, 8.3, 18.6 | |
| Java, one instance in a new process | 1,170, 1,002, 1,110 | |

The aim was at most twice Go's median. A warm JVM meets it, at 1.2 to 1.7 times. A new JVM, which is what a restarted service has,
misses it by about a second. That is probably the loading of gRPC, Netty and protobuf, but it was not profiled.

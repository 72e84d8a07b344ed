# One specification for four clients

> Area: clients. Status: current. Result: One harness plays the same scenarios against all four libraries.

## The problem

Three harnesses checked the clients, and only one reached all four. Trusting a silent watch had been fixed in each language separately.

| Harness | Written in | Reached |
|---|---|---|
| `beliefs` | Rust | All four, and the commands |
| `witnesses` | Go | Rust and Go |
| `member` | Go | Java and Python |

## Where to merge them

| Option | Outcome |
|---|---|
| Into the Rust harness | It would need a meddling HTTP/1 and HTTP/2 proxy, certificates and the three real proxies, all of which Go already had |
| Traces that each language replays | They would test state machines that the clients do not share, and no real node |
| **Move `beliefs` to Go, and add the other two** | Chosen. Its faults, times and limits are the same, and its checker now has a test for each kind of wrong belief |

The three roles keep their own report formats, so that each checker could stay as it was. These things changed:

- The gate takes each renewal on a stream as a call. Rust and Go keep one stream open, which no fault would have reached.
- The witnesses gained one in Java and one in Python, and each must have written and viewed.
- The reads of the truth use etcd's client, and time out after 1 s instead of 3 s.
- Five scenarios are new: four on what may be repeated, and `paused node is left`.

`one name for all nodes` is not played against Rust and Go, whose resolvers take no file of names from a test.

## What it found

**Rust and Go views stayed stale for good if every watch stream was accepted and then brought nothing.** They said so, and opened stream after stream.
Java and Python listed again. Listing at the first silence was rejected, because behind a proxy that is one second, which an overloaded node exceeds for a whole fleet.
They now list once such streams have followed each other for the stale limit, so at most once in that time. Its cost to an overloaded fleet was not measured.
Without a proxy that shows itself, a stream gets 30 s and the next 45 s, so the list takes about 75 s to come.

**Python dropped a renewal when it repeated it,** after an eighth of the TTL. The earlier attempt now stays open, and its answer counts.

## Wrong guesses

Two scenarios of late renewals hung on Rust and Go. Those repeat a renewal only behind a proxy that shows itself, on purpose: on a direct connection a late answer means load.
The gate now sends them `Via` in those two scenarios and in that of the mute watch.

Three new scenarios failed on Java, on crowded cores. The call was the new JVM's first, and seems to have spent its 10 s on connecting, since the fault struck the call after it.
They now begin with a read.

## The time of `join`

`scripts/bench-join.py` gives Go, Java and Python the same plans. The [figures](figures-published-with-0.5.0.md#the-time-of-join) were taken at a load average of about 200 on 32 cores,
so they need repeating on a quiet machine. Java misses the aim, as it did [before](java-client.md#the-time-of-join) in a new JVM. Nothing was profiled or tuned.
The resolver of `tidewater dev` runs beside the nodes, and warns of each instance, whose value is no address.

# HTTP/2 framing of our own

> Area: serving. Status: current. Result: Replies go straight into the socket's write, and an idle connection has no buffers.

## The problem

A shard spent about a fifth of its time in h2 and in the tasks around it, and kept 44 KB for an idle
TLS connection. h2 also did two things that no setting changes:

- It resets a call whose `:authority` is not a URI's. gRPC's C core sends its list of addresses there.
- It has one window for all of a connection's streams. To hold uploads back, we offered 16 KiB and
  changed it to and from 512 KiB. Go's `net/http` takes window for a frame, may acknowledge smaller
  settings, and only then writes the frame. h2 reset such a stream, which failed a test once in many
  runs. `TestClientMayUseWindowThatItHadBeforeNewSettings` does it every time.

The rule was to ship framing of our own only if it gained a fifth on the burst against a tuned h2.

## The options

| Option | Commit | Verdict |
|---|---|---|
| h2, with one write a turn and a task for each call | Before the next | The start |
| h2 tuned further: calls run in the connection's task | `ca5532d` | Lost. Side by side on a busy machine it took 0.99 to 1.10 of the start's CPU, in five pairs |
| Our own framing, with calls in the connection's task | `1524e43` | Shipped |

On a quiet machine of 32 cores, without LTO, alternated three times:

| | Tuned h2 | Our own | Ratio of medians |
|---|---|---|---|
| `drill burst` of 40,000 with 100,000 keys: all ready | 15.9, 14.6, 15.2 s | 12.0, 11.3, 11.5 s | 0.76 |
| Its largest node | 1,417 to 1,442 MiB | 914 to 929 MiB | 0.65 |
| The shard benchmark's burst, nine runs: CPU for an instance | 1.84 to 2.31 ms | 1.25 to 1.51 ms | 0.68 |
| Its allocations for an instance | 641 | 567 | 0.88 |

The drill's busiest generator used 86 to 100% of a core in those runs. The largest fleet was not timed.
With 40,000 real Go clients on separate machines, in one run each, ready p99 went from 2.77 s to 2.06 s.
Other changes came between those two builds.

From 500 to 3,000 running instances, one node's peak memory grew by 91 KiB for each with h2, and by 32 KiB
without, in one run of each.

I had expected the tasks to be a good part of the cost. By themselves they were none of it that I could
measure. Calls stay in the connection's task because a reply can then go straight into the write.

## Choices within it

| Question | Chosen | Not chosen |
|---|---|---|
| HPACK | h2's decoder, through its `unstable` feature, at one exact version ([since replaced](hpack.md)). Replies need only literals and two table entries | By reading: loona-hpack builds its Huffman table for every string, and httlib-hpack allocates every field |
| Uploads | A window of 16 KiB that is never changed, 65,535 bytes tolerated, and one update for a granted upload's whole length | Widening every stream for a while, which spared later uploads a round trip but needs settings that shrink |
| Running calls | A slab of futures with a waker for each slot | `FuturesUnordered`, by reading: it wakes its owner again whenever it has polled every future once, which is always when there is one |
| h2spec | Against a small server on the crate: 146 of 146, 30 times | Against a node: 140 of 146. Five cases send their fault after the head, which a page has already answered. The sixth expects a hang-up on a bad preface, and gets HTTP/1's 400 |

Two million damaged inputs went to both servers. In none did ours make a request that h2 read otherwise.
h2 ended the connection and ours went on in 2.9%; the reverse in 0.05%.

## What is left of a call

Its allocations have [an entry of their own](calls.md). The profile is flat:
the kernel is nearly half, and the busiest lines of our own are first touches of a call's or a
connection's memory. On separate machines the cost follows the number of packets, which framing does not change.

## Spare connections

etcd's Go client dials every endpoint. For 6,000 Go handshakes with P-256 certificates and the
post-quantum exchange, on one shard of a busy machine, side by side:

| | h2 | Our own | And the changes below |
|---|---|---|---|
| Memory for an idle connection | 43.7 KB | 12.8 KB | 12.8 KB |
| CPU for a handshake and its greeting, three pairs | | 603 to 700 µs | 458 to 470 µs |
| The node's packets that only acknowledge, for each of a Go fleet's connections; one pair | | 5.5 | 4.4 |

- A certificate's signature is checked once and remembered. Those clients shared one certificate. One that
  a node has not seen since it started gains nothing, unless it has an intermediate.
- Accepted sockets do not acknowledge their first packets at once.
- A lone TLS record goes out by `send`, not `writev`, which was 0.5 to 0.8% of a profile.
- The node prefers AES-128 with SHA-256. SHA-512's rounds, which SHA-384 uses, were 0.8% of the drill's profile. Go's client already chose so.

The last two were not timed by themselves. Not built:

| | Why |
|---|---|
| Session tickets | A restarted process has none, and a resumed session would skip the revocation lists |
| Plain X25519 for clients that offer the post-quantum exchange | ML-KEM is under a tenth of a handshake |
| Checking idle connections less often | They cost 1.5 µs a second each, the shard's own timers included: 5% of a core for 32,000 |
| TLS without rustls's buffers | All copies together are 2 to 3% of a shard |

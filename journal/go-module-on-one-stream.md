# The Go module on one stream

> Area: clients. Status: current. Result: A start takes one round trip and a patient instance 2 packets a second. Its CPU for a start fell by a fifth, not by half.

**The problem.** A start took three round trips and about 25 calls and watches. A running instance [sent 3 packets a second](quiet-go-client.md), of which one confirmed its views.
[`Attach`](../crates/wire/proto/attach.proto) does all of that on one stream. The module must still work against etcd, 0.5.0, proxies and a cluster in mid-upgrade.

## The design

`go/internal/attach` has the stream and the decoder, and knows nothing of sessions or locks. Four places use it, each in front of the code for etcd's API:

| Work | Shared by both paths | On the stream |
|---|---|---|
| The start | The transaction, and what its answers mean | `joinAtOnce` |
| Renewals | What an answer does to a session | `renewAttached` |
| Views | Contents, age and staleness | `viewSet.stream` |
| Own keys and predecessors | Which changes matter, and the roll | `viewKeys` |

**One rule joins the paths: whatever the stream does not do is declined, and done over etcd's API.** That covers an old node, a rejection, a tenant's limit, a view that is too large and a reply that cannot be read.
So no error has a second form. The price is that a connection with one rejected join stays on etcd's API until the client moves.

| Question | Options | Chosen |
|---|---|---|
| Who opens the stream again? | One goroutine, as for watches; each user, with its own back-off | Each user. Otherwise a refused join's hint would hold up other sessions' renewals |
| Behind an HTTP proxy | Repeat the stream beside itself; use etcd's API | etcd's API, which has those rules already |
| Many sessions on a client | All on the stream; four | Four. A node reads no further with 16 requests out, so slow rounds would have cost sessions |
| One view is too large | That view on a watch; all of the instance's | All, since they share one age |
| A long list on a narrow link | Leave renewals behind it; give them their own stream | Their own, once one has waited an eighth of the TTL while over 16 KiB came |

## A join that goes unanswered

The client never learns that lease. So a candidacy is named after a random number, and the next attempt deletes it, on either path.
A copy that is granted *after* its repeat takes the keys, which no condition can prevent. The instance would then have been "replaced" for a TTL, and unlisted when that lease ended.
It takes back keys with its own values, once for each unanswered join, for two minutes. It also [deletes the late candidacy](bugs/clients/a-late-join-stood-in-an-election.md).

## Measured

1,000 instances in one process, on one node, with the collector off. Each follows 8 services of 50 random records and 12 keys, all patient but one.
`ss` counted the segments. These are single runs on a very busy machine, so trust the counts.

| For each instance | etcd's API | `Attach` |
|---|---|---|
| Packets a second when running | 3.05 | **1.96** |
| The client's CPU a second when running | 0.43 ms | 0.24 ms |
| Packets of a start, with mutual TLS | 30 | 22 |
| Allocations in it | 5,230 | 3,460 |
| The client's CPU for it | 4.2 ms | 3.4 ms |
| The same without TLS | 3.1 ms | 2.5 ms |

A first version gave gRPC an empty message with unknown fields, as the sharing calls did. Appending those took 14% of the profile and 224 KB a start, so both now pass bytes.

**What stands in the way of half.** The profile is flat. The TLS handshake is 32%, with 9% for its post-quantum key. Reading the 400 records is 17%, and growing new goroutines' stacks 11%.
Most of the rest is gRPC's channel and the socket. Halving it needs an HTTP/2 client of our own, and `Client.Conn` promises gRPC's.

A move resumes the session and the views in one round trip. The instance's keys and its place in an election are then read and followed again, which takes two more.

## Fleets

`scripts/bench-saturation.py`, with 2,000 instances and one run each. The server had new admission too, so only the crowd has a control for the stream alone. [The earlier figures](past-saturation-after-the-budget.md) are from a quiet machine.

| Case | Earlier | Now |
|---|---|---|
| The crowd: starts a second, with none lost | 42, and 49 with this module on the earlier server | 89 |
| Burst: all ready | 20 to 24 s | 11.8 s |
| Two voters silent: ready p99, with none lost or in doubt | 2.5 to 6.6 s | 1.36 s, and 1.25 s when patient. Both runs had an election |
| Blip: ready p99 | 0.29 to 0.40 s | 0.34 s, and 0.53 s when patient |
| Blip: socket writes to an instance | | 80, and 31 when patient |

The blip's nodes were at or near their CPU quota either way, so it cannot show the target of 0.1 s. A client passes two dark addresses in 0.3 s.
The dial options' crowd lost one session on that server, and none in two runs once it lengthened leases. The options did not change.

**Quicker first dials** were [tried](patches/quick-first-dials.patch): a client that has yet to be served waits 25 ms for TCP, and spends no patience on that.
With two voters silent, ready p99 was 1.01 and 1.15 s, against 1.30 and 1.34 s beside it. Each run had an election.
That still misses 1 s. It is also unsafe as it is: past a round trip of 25 ms, each dial beside a dark one would be hung up before it connects.

## Wrong at first

- The transaction was built before the wait for a connection. An instance that resigned meanwhile still stood.
- Ended views were dropped only beside another request, so a client without a session kept them for good.
- The test of a narrow link passed without its rule, until it also forbade a move for a late renewal.

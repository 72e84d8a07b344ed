# Statuses that made a client repeat an applied write

> Area: serving. Status: current. Result: One rule turns every status that a client repeats into a time-out, once a write may have been applied.

**Found by** reading etcd's Go client beside the server. Behind nginx with `grpc-timeout` set to 150 ms, and
with commits paused for 0.45 s, one Put was applied three times and then succeeded. etcd applied it once, and failed.

**The wrong guess** was that a client has given up when its `grpc-timeout` has passed. A proxy may shorten
that header, and the Go client repeats any call that ends with DeadlineExceeded while its own context lives.

**The deeper cause.** Six places each turned a refusal into a time-out by hand, and three others did the same with a
`map_err`. The deadline, changes of membership, and a reply that is built on a worker had none.

## What clients repeat by themselves

From the source of etcd's Go client 3.7.5 and grpc-go 1.83.2, and the classes of jetcd 0.8.6. What grpc-java and C
core do on a refused stream was seen against a mock. C core has no retry policy unless the program gives it one.

| The write ends with | etcd's Go client | jetcd | C core | Our libraries | Can it follow a proposal? |
|---|---|---|---|---|---|
| Unavailable, `there is no connection available` | **Repeats** | Fails | Fails | **Repeat** | Becomes a time-out |
| `no leader`, `too many requests`, superseded | Fails | Fails | Fails | **Repeat** | The same |
| `rpc not supported for learner` | **Repeats**, given several endpoints | Fails | Fails | **Repeat** | The same; never sent |
| DeadlineExceeded, Canceled | **Repeats** while its context lives | Fails | Fails | Outcome unknown | The same. **This was the bug** |
| `invalid auth token`, `revision of auth store is old` | **Repeats** after a login | **Repeats** | Fails | **Repeat** | The same |
| `user name is empty` | **Repeats** after a login | Fails | Fails | **Repeat** | The same |
| Any other Unavailable, such as `request timed out` | Fails | Fails | Fails | Outcome unknown | Yes |
| Reset with CANCEL | **Repeats**, as Canceled | Fails | Fails | Outcome unknown | No. It is sent only for DeadlineExceeded inside a message |
| Reset with REFUSED_STREAM | **Repeats** once | **Repeats** once | Fails | **Repeat** | No. Only past the limit on streams, before the call exists, and for RangeStream |
| GOAWAY with a lower last stream | **Repeats** once | **Repeats** once | Not tried | **Repeat** | No. It names the last stream that was accepted, and later ones are dropped unread |
| Trailers after half a message; any other reset; a closed connection | Fails | Fails | Fails | Outcome unknown | Yes |

## Fix

`call/outcome.rs` has the rule. Every write is awaited through `Call::proposing`, and every status passes
`Call::final_status` on its way out. A write that fails with a definite error counts as not proposed, so the
refusals of the write queue and of apply still reach the client.

Lock, Campaign, Turn and Assign keep DeadlineExceeded and the errors of login. A second such call takes the place of
the first, and behind such a proxy a repeat is what the waiter wants. They too are never refused after a write.

**Tried and dropped:** to let through only the statuses that leave the outcome open. A transaction whose chosen branch
only reads can rightly fail with "compacted" after it has been through the log.

## GetStream

The opposite mismatch: the Go client repeats nothing for `GetStream`, so with one node of three cut off a third of
them failed, and no `Get`. Such a call from that client is now reset with REFUSED_STREAM if it fails with Unavailable
before any reply. grpc-go repeats it once, on the next node. If that one refuses too, the call fails.

**Tests.** `TestWriteIsNotRepeatedAfterAProxysDeadline` and `TestStreamedReadLeavesANodeThatIsCutOff` in `tests/go/front`.

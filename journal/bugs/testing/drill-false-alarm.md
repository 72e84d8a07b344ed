# The drill's Go-like client raised false alarms in partitions

> Area: testing. Status: current. Result: The Go-like client now reopens its renewal stream and each watch stream separately.

With `--go-client 3` and two followers cut off from the leader, the drill lost 181 sessions of 400 instances, where etcd's real client loses none.
With two followers flapping, it also reported that leases had expired early.

## Causes

- **Lost sessions.** When any stream failed, an instance dropped all of its streams and calls, backed off, and opened them again. Each attempt took the same
  number of turns of the round robin, so the renewals could land on the same cut-off node every time. This is from reading the code. etcd's client reopens only the broken stream, after 500 ms for renewals.
- **Early expiry.** A session that the client gave up by its own clock was recorded as one that the cluster had declared gone.

## Fix

The Go-like client now reopens its renewal stream and each watch stream separately. A session that was given up still fails "no live session was lost". Only the
cluster's answer, or the deletion of the lease's keys, can fail "no lease expired early". The stock instance is unchanged.

Both partitions then passed, in two runs each.

# Reads without a majority

> Area: replicas. Status: current. Result: A cut-off node answers serializable reads, with their age.

A node that was cut off refused everything, so a fleet could not read its settings during an outage that etcd would have
let it read through. But sessions depend on those refusals: they are what moves a Go client to another node.

Two kinds of node are not current, and they were already treated differently.

| Node | Greeting | Serializable reads now |
|---|---|---|
| Has no leader | Greets, and refuses each call | Answered, with their age |
| Has a leader and is far behind | Withheld, and GOAWAY | Refused, as before |

Only the first changed, and only for Range, RangeStream and a read-only Txn. Renewals and watches are refused as before, so
the rotation is untouched. Answering on the second kind too was rejected without building it: its clients have a current node
to go to, the reads would slow its catch-up, and a snapshot's installation holds the state's lock.

The age is counted from when the node's last applied probe *began*. The time of its confirmation was already kept, but is no
bound: the reply may have waited in a paused process.

A wrong guess: that an isolated replica forgets its leader. It does not, as `Known15` showed, so it stays in the second row.
A replica whose sources are up and leaderless is in the first.

Password logins stay refused. A token from a stopped lease clock may already have expired on the other nodes, and a password
that has been changed would go on working.

# Taking a candidate out of the line

> Area: leases. Status: current. Result: A Lock or Campaign call that ends takes its key out of the queue.

A Lock or Campaign call puts a key. If the call ends and the key stays, it comes to hold the lock for a client that does not know, for as long as that client's session lives. Two ways were found by reading, and both reproduced on the first try (`tests/go/front/locks_test.go`).

**The withdrawal failed.** It was tried once, and the outage that made the client give up failed it too. It is a guarded delete, so it is now repeated while the key is there. It is made as the node, since the caller's password may have changed, and a stopping node waits for it.

**The put timed out, and landed later.** The node then has no revision to guard a delete with.

| Option | Outcome |
|---|---|
| After a later write, delete the key if it is there | The client may have repeated the call on another node, and been granted. A key at version 1 is ours or the repeat's, and deleting the wrong one gives two holders. |
| Put again until the outcome is known | Makes this call look like a repeat, which must not withdraw from the head of the line. |
| Mark the key's value | Clients see it. |
| **Deliver the put's reply even when it is late** | Chosen. Apply builds it anyway. A node's batches commit in order, so a later one ends the wait. |

A node that crashes, or gets the put inside a snapshot, has no reply, and a grant can cross a cancellation on the wire. Only the client can settle those, as with etcd.

## What stays in line

In each of these, a node that deleted the key could take a lock from a client that believes it holds it. A key that stays only delays others until its lease ends or its owner asks again, so that is the side to err on.

| Case | Why no node can withdraw it |
|---|---|
| The node crashed | Its grant may have left before it died. Logging each grant first would cost every contended handover a commit, and a crash could still fall between the commit and the send. A waiter that calls again would also lose its place. |
| The put arrived in a snapshot | The key may be this call's or a repeat's on another node. Telling them apart needs the call's identity in every key's record. Deleting it while somebody is ahead would be safe, but would fail a repeat that is waiting in good faith. |
| The grant crossed the cancellation | gRPC does not say whether a reply was read. A reset that follows a grant also comes from a client that got it. |
| A repeat at the head of the line | The earlier call may have been granted, and the key is the same. |

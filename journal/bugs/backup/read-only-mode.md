# A late `off` undid read-only mode, and refused writes filled the log

> Area: backup. Status: current. Result: The command names the count of switches that it saw, and a node refuses a write before it proposes it.

## A late switch

**How it showed.** A proxy held a follower's link to the leader just as it carried an `off`. The operator then ran `on` and
exported. When the link was released, the cluster took writes, which etcd would have lacked.

**Cause.** A switch named the count that its node had seen, which failed in two ways:

- An `on` that found the mode in force proposed nothing. So the count stayed, and an `off` that had timed out was still good.
- A node whose switch had been overtaken read the count again, and proposed another.

The simulator saw neither. It proposes switches itself, and checks only that nothing changes while the mode is on.

| Option | Outcome |
|---|---|
| Only stop the node from trying again | Leaves the first way, and a request that is delayed before it reaches the node |
| For a mode that is in force, propose two switches together | If the pair lands late, its second half can undo an `off` |
| **The command reads the count and sends it, and setting the mode that is in force counts twice** | The node's loop goes. An `on` that is repeated during an export now fails that export |

`TestALateSwitchUndoesNoLaterCommand` failed in all three of its orders before.

## Refused writes

**How it showed.** 600 stock clients each put 4 KB every 10 s to three nodes. Only apply refused writes, and etcd's Go client
repeats each 100 times. So a cluster that took no writes wrote nearly twenty times as much as one that did.

| One node's writes to disks and sockets, in MB/s | Taking writes | Read-only, in three windows of 10 s |
|---|---|---|
| Before | 1.1 | 21.5, 19.9, 20.6 |
| After | 1.1 | 2.5, 0.7, 0.6 |

Each row is one run. No session was lost in either.

**Fix.** A node whose state is read-only confirms that it is current, and then refuses. It does not wait for the state's lock
to look, so a few writes still reach the log, where apply refuses them. The clients' repeats still cost CPU and traffic.

## The manual

- A node that stops tries to withdraw the keys of its waiting Lock calls, which the mode refuses. Three nodes with one each
  stopped in 4.0 s together and 8.1 s in turn, against 0.2 s and 4.3 s while they took writes. An 8 s session can spare 5.3 s,
  so the manual now says to kill them.
- The shipped unit starts at boot, and a node that runs beside etcd can give a lock two holders. The manual says to disable it.
- It did not say that etcd grants no semaphore, shared lock or partition, or that Python ends its sessions when the cluster's id
  changes. Rust, Go and Java kept their sessions and tokens.

# One record of which call owns a lock's key (core-1, check-2, K24, core-11)

> Area: leases. Status: current. Result: The state records which call put each lock key.

## The problem

The log showed a Lock or Campaign call only as a transaction, so the state knew a call's key by its shape. Scripts showed four bugs.

| Bug | What happened |
|---|---|
| check-2 | Format 3 disarmed a call's late withdrawal by making the put of a *failed* create-if-absent transaction. It did so for any empty key named after its lease, so `succeeded: false` came with a write |
| core-1 | That rule left out keys with a value. A late withdrawal deleted a key that etcd's `Election` had taken over, and there were two leaders |
| K24 | Only a node's memory knew its calls. After a crash, their keys stayed in line for as long as their sessions lived |
| core-11 | A lease had the same key in each tenure, and Unlock names only the key. One that was delayed on its way to a node ended the next tenure |

## The design

Format 4 has two commands, `Join` and `Withdraw`, and a table in the state. For each key that a call put, the table has the member,
its run and the call. It is hashed and saved only while it has entries, so older states keep their hashes and files. An entry goes with
the version of the key that it describes. A restore drops the table, since no call outlives its cluster.

**Takeover.** A transaction that finds a call's key where it would have created one marks the key as the client's. It makes no revision.

| Option | Outcome |
|---|---|
| Extend format 3's put to keys with a value | It fixes core-1 and widens check-2 to every registration that is named after its lease. It also needs a cold value |
| Make that put only for a key that a call owns | A failed transaction still writes, if rarely |
| **Change only the record** | Chosen |

The first plan was only to delete the call's record. That would have reopened core-1 across an upgrade: a call from format 3 has no record, and its withdrawal
is a plain transaction that may land after the move. So a takeover leaves a record of its own, which such a transaction heeds.

**Crashes.** A node withdraws the keys of its earlier runs, and the leader withdraws those of nodes that the roster lacks. Apply deletes such a key
only while another is ahead of it, so a wrong verdict costs a live waiter only its place. They wait 3 s, so that repeats keep their places,
and do nothing while their node is admitting a crowd. Then they withdraw 1,024 keys a second. A call whose put arrived inside a snapshot now
finds its key by the record.

Two replicas that started from copies of one folder have one id. Each took the other for its own earlier run, and withdrew its waiters every
second. So only a key that was written by the end of a node's first 3 s of service counts as an earlier run's. A clone's start can still cost
the other's waiters their places once, and a crashed clone's waiters stay until either restarts.

A node remembers 4,096 withdrawals, and none from inside a snapshot. Of 5,000 live waiters on a paused replica, 725 were therefore told that
their sessions had expired. A call whose lease lives, and whose withdrawal may have been forgotten, now fails with Aborted.

Not built: marking the waiters at once when a node restarts, so that one which reaches the head during the grace could still go. Every
grant would have to check the mark, and on a busy lock the key reaches the head before any node knows of the crash.

So a holder that unlocks between a waiter's crash and the end of the grace still hands the lock to a failed call. Two more cures were weighed:

| Option | Outcome |
|---|---|
| A restarted node deletes a head key that was still waiting when the node started | Two holders if the "earlier run" is a live clone, which has granted it since |
| Commit each grant before its reply, and withdraw any orphan that has no such record | Safe whatever the verdict, and leaves only a crash between that commit and the reply. It adds a commit to every hand-over. [Built later](claims.md) |

**A key for each tenure.** A Lock call's key is `NAME/LEASE.TOKEN`. Apply picks the name, so a repeat on any node finds the same key.

| Option | Outcome |
|---|---|
| Return a handle that is not the key | etcd promises that the key exists, and programs fence on it |
| Keep etcd's name for a lease's first tenure only | A program that builds the name itself passes its tests, and then fails to unlock a second tenure, in silence |
| `NAME/LEASE-TOKEN` | Our clients number their own keys that way, and the numbers could meet |
| **Always add `.TOKEN`, and let Unlock take etcd's name for the present key** | Chosen. A client whose call failed still has a name to unlock |

Campaign keeps etcd's name, because Resign carries the token.

A repeat first looked at the oldest key that starts with `NAME/LEASE.`. After a restore that can be an old tenure's, under another lease, if the
client chooses its ids. Each repeat then made a new key and waited behind the last. Now only the lease's own keys are searched.

A repeat also waited behind its own lease if its node had yet to learn of the move to format 4, and so put `NAME/LEASE`. Apply could have mended
that only by knowing the transaction's shape again. So the node looks once the put is applied, withdraws the second key, and joins anew.

## What is left

- A key that heads its line when its node is found gone stays. The grant may have been delivered.
- An Unlock of `NAME/LEASE`, and the plain delete of etcd's `Mutex`, name no tenure. Nor does a Lock that is repeated without a successful
  Unlock begin a new one.
- A session that holds a name by the Lock call now waits for itself in `Mutex.Lock`.
- A key from before format 4 has no record, so a repeat after the move takes it for a client's and does not withdraw it.

## Tests and cost

`crates/state/tests/state/withdrawals.rs`, the state's model and fuzzer, `tests/go/front/owners_test.go`, and the simulator's `lock_calls`.
With one rule taken out at a time, the simulator finds a live holder without its lock:

| Rule taken out | Seeds of 600 that fail |
|---|---|
| A takeover marks the key | 12 |
| A key for each tenure | 20 |
| A crashed node's key stays at the head | 142 |

No cost showed above the noise, which was large: three nodes and the drill shared three cores of a busy machine. These are the ranges of
three alternating runs. "After" includes [the check on lapsed candidates](bugs/leases/lapsed-candidate.md). A blip of 40,000 was not run.

| Measure | Before | After |
|---|---|---|
| Campaign by etcd's recipe in a blip of 2,000, p50 | 1.1 to 1.5 ms | 0.8 to 1.5 ms |
| Campaign by the call, p50 | 1.7 to 2.0 ms | 1.6 to 4.2 ms |
| Hand-overs a second, 1 client | 647 to 994 | 630 to 872 |
| Hand-overs a second, 30 clients | 1,146 to 1,376 | 836 to 1,457 |

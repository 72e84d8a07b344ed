# What existing stores do, and what we do differently

> Area: performance. Status: current. Result: Counts the load of a blip, and compares existing stores against it.

## The problem

A fleet of 40,000 instances restarts in 30 s. Counted up, that is 1,333 new sessions, 6,700 writes
and 26,700 list-then-watch openings a second, on top of 15,000 renewals a second, while 40,000 dead
sessions expire inside three seconds. None of these is a large number for a Raft log. etcd 3.4 still
loses live sessions at 12,000 instances. So the question before any code was: which costs grow with
the number of clients, and on whose thread do they land?

The facts about other stores come from a survey of their source (etcd 3.7, Consul, ZooKeeper,
ClickHouse Keeper, Oxia, Xline, the Kubernetes API server) and, for Chubby, from summaries of its
paper. We measured only etcd.

## Lease renewal

| Store | A renewal | Expiry | A new leader |
|---|---|---|---|
| etcd | Leader's memory; a follower forwards each one by a request of its own | One log entry per lease, at most 1,000 a second | Restarts every TTL |
| Consul | Leader's timer, set to twice the TTL | One entry per session | Restarts every timer |
| ZooKeeper | Followers batch them into ping replies | In buckets | Restarts every timer |
| Keeper | A write through Raft | A scan every 500 ms | |
| Chubby | Master's memory; leases stretch under load | | Extends every lease |

Two things follow for this fleet. etcd needs 40 s to expire the dead sessions, and each dead
candidate blocks its election until then. And a failover during the blip costs every store a whole
extra TTL, because only the dead leader knew who had renewed.

**Tidewater** batches renewals per thread and per node, and logs the batches beside a lease clock
that the leader advances. Expiry is then a function of the log: every node expires thousands of
leases from one entry, with no proposal per lease, and a new leader knows every deadline.
[renewals.md](renewals.md) compares this with renewals in the leader's memory.

## Watch fan-out

| Store | Delivery | A slow watcher |
|---|---|---|
| etcd | Inside the write, under the store's lock | 128 queued responses of any size, then a retry list |
| Xline | Each event tested against each range, cloned per watcher | A 1,024-slot channel, then a retry list |
| Kubernetes | One encoding shared by all watchers | Closed after about 100 ms |
| Consul | Subscribers walk a shared list | The list grows without limit |

All of them queue events per watcher, or make the writer wait for watchers, or both.

**Tidewater** keeps no events per watcher. A watch is a position in history. Apply appends a change
once and never sees a watcher. The threads that hold the sockets match changes against groups of
watches, and write everything that a connection is owed in one system call, when it has room.
[fan-out.md](fan-out.md) has the measurements.

## Resuming and compaction

| Store | Resuming | Reclaiming space |
|---|---|---|
| etcd | Decodes all history since the oldest lagging watcher, while writes wait | Deletes in batches; the file shrinks only by a defragmentation that stops the member |
| Kubernetes | A ring of about 75 s; older clients list again | |
| Consul, ZooKeeper | No replayable history | |

**Tidewater** keeps history in immutable files with an index by key, so a catch-up costs what it
delivers and takes no lock that a write needs. Compaction unlinks files. Live keys are in memory and
are restored from a checkpoint, so start-up does not depend on how long history is.
[history.md](history.md) compares this with an embedded LSM.

## Overload

etcd refuses writes once apply is 5,000 entries behind, with an error that Go's client does not
retry, and puts no limit on streams. ZooKeeper throttles connections and outstanding requests.
Kubernetes queues by priority and answers with a retry hint.

**Tidewater** delays first: it starts new connections only as fast as it finishes old work, and stops
reading a connection that has too much in progress. It refuses only what it has not proposed, with
the one error that every stock client treats as safe to repeat. [admission.md](admission.md) has the
measurements.

# The node's threads and peer links

> Area: consensus. Status: superseded. Result: The first layout of threads; see [the path of a commit](commit-path.md).

The threads have since been [redrawn](commit-path.md).

## The problem

A node has three cores, and the front end needs most of them. Everything below it must cost little,
never let client load cause an election, and still answer one client's put as fast as etcd.

## What was built

Consensus and all peer sockets share one thread, so a message costs no hand-over. The log and apply
have a thread each, because each can block. Three choices save a wake-up or a packet in every round:

- Apply answers waiting callers itself, and leaves its progress where consensus reads it when it is
  next awake.
- Two nodes write to the same connection, so TCP's acknowledgements ride on replies.
- The consensus loop is a spawned task. Waking the future inside tokio's `block_on` writes to an
  eventfd even from the same thread.

I reasoned these from the source and did not time them one by one. Snapshots and history travel on
blocking connections with a thread each. That keeps 2 GB off the consensus thread, and lets the
simulator run the same transfer code as plain function calls.

## Where the time goes

A profile of five nodes during a 40,000-instance blip, on a shared machine: front end 79%, consensus
8.6%, apply 6.5%, log 3.5%, checkpoints and history 1.5%. Of the consensus threads' time, a third is
`sendto`, a third is waiting and being woken, and under a third is our code. The cost follows the
number of rounds, not of requests.

## A nap before parking: no gain

The leader is woken separately by every acknowledgement, forward and read. I guessed that sleeping
briefly before each `epoll_wait`, as a network card delays its interrupt, would gather these. Five
nodes on six busy cores, 10,000 puts and 4,000 reads a second, two runs each:

| Nap | Consensus thread, follower | Leader |
|---|---|---|
| None | 13%, 15% of a core | 25%, 30% |
| 100 µs | 14%, 13% | 25%, 23% |
| 250 µs | 14%, 15% | 26%, 27% |

On busy cores the thread waits for its turn anyway, and events gather meanwhile. It was a three-line
experiment and was not committed.

## The state's lock stalled every shard

The profile could not show this, since a blocked thread takes no samples. Every call, renewal and
watch delivery took the state's read lock, mostly to learn that authentication was off. So whenever
apply ran, all three shards stopped. Nodes in a saturated blip never reached their three cores.

The access rules are now published beside the state, the revision comes from history, and a read
lets its shard's other tasks run before it blocks. Blips of 20,000 instances over 15 s on a shared
machine, one node's counter over about 30 s, two runs each:

| | Before (`da2a3f6`) | After (`5963bdc`) |
|---|---|---|
| Seconds that shards stood waiting | 10.1, 13.8 | 2.4, 2.6 |
| That node's peak cores | 2.50, 2.77 | 2.94, 2.82 |
| Ready p50 | 48 ms, 84 ms | 51 ms, 55 ms |
| Ready p99 | 0.37 s, 1.52 s | 1.04 s, 1.43 s |

The waiting fell by four fifths. The latencies are too noisy to show a gain, and I claim none.

Readers would never wait if apply published a copy-on-write snapshot after each entry, but then every
write would copy a leaf and its branches. I judged that dearer than the stall, and did not build it.

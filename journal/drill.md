# The drill: checking 800,000 watches for less than it costs to serve them

> Area: testing. Status: current. Result: Clients keep digests, which are compared with one record at the end.

## The problem

A full blip is 80,000 instance starts, 1.6 million lists and watches, and tens of millions of events.
The drill has to check every one, cost much less than the five nodes, and never flatter them. It also
has to run unchanged against etcd, and from hundreds of machines.

## Checking without keeping events

| Option | Cost at 40,000 instances | Verdict |
|---|---|---|
| Keep every event, compare afterwards | About 20 million events at 16 bytes or more, sent to one place | Not built: too much to move at ten times the fleet |
| Keep each watch's view as a map, compare the final ones | A map operation for each event; blind to a dropped put that a later one overwrites | Not built: costs more and checks less |
| Give every generator the reference history | 200 generators each watching everything is load that the workload does not have | Not built |
| One digest for each watch, one record in the coordinator | Two hashes and a multiplication for each event; about 20 bytes for each watch | Chosen |

A watch's digest is a polynomial in its events' hashes, so it changes when an event is dropped,
repeated, altered or moved. The digest of any stretch follows from those of two prefixes, so the
record keeps one prefix for each event of a topic and checks a watch with two binary searches,
wherever it began and ended. A list's digest is a sum, which the record keeps up as keys come and
go. Digests have 32 bits: one spoiled watch in four billion would pass.

The record comes from the cluster under test, so a store that lied to everyone alike could agree
with itself. Three things anchor it: every acknowledged put must be in it, only leased keys may be
deleted and never early, and every key in it is read back at the end.

The price is diagnosis. A failed watch is reported with its topic, its revisions and how many events
it got and was owed, but not with the event that was wrong.

## Choices that decide what the figures mean

- **Latency counts from when work was due.** A late generator can only hurt the cluster's figures,
  and the report shows the lateness as a stage of its own.
- **The three puts are sequential, and so are the 20 watch creations**, as in the Go client. Ready is
  therefore 27 round trips, five of them through the log. Sending them together would have been
  kinder, and no stock client does.
- **Background puts are paced by threads.** The runtime's timers round up to a millisecond, which is
  a tenth of the `steady` target.
- **Leadership lag is given twice.** Counted from the moment when all services are legal, one small
  service whose first instance is due late would hide the lag of all the others. So the report also
  gives the worst service, from its own moment.
- **The leader fails at 6 s**, not at the end of the ramp. The dead leases expire from 5.3 s to 8 s,
  and a failure after that could not delay any leadership.
- **The Election call says nothing until it wins**, so "entered" is when the auditor sees the key.
  That overstates it by one delivery.
- **Slow watchers come from the later half of the ramp.** An early one may be next in line to lead,
  and would then measure its own stall as the store's lag.

## Noticing a frozen node

The Go client's shortest keepalive is 10 s, longer than the TTL of 8 s, so with its settings a paused
node costs every session on it, whatever the store does. Pings at a useful rate get a client
disconnected by etcd. The drill sends a gRPC health check when an answer is 500 ms late, and moves if
that gets no reply of any kind within a second. A node that is merely busy answers, and keeps its
clients. This is the one deliberate departure from the Go client.

## A silent death without privileges

Leaving a socket open and unread is not silence: the kernel still acknowledges data, so the server's
`TCP_USER_TIMEOUT` never fires. Firewall rules need root. A socket filter that discards every packet
needs neither. During a run, `ss` showed the nodes' sockets to dead instances in retransmission
back-off, as they would be towards a host without power.

## Wrong guesses

- I expected hashing and parsing to be the generator's cost, and wrote a scanner that does not
  allocate before measuring anything. In the profile no function of the drill's own reaches 2%. The
  kernel takes 42%, and most of the rest is the chain of wake-ups from socket to `h2` to instance.
  The generator's cost follows the number of writes that the server makes, not the number of events.
  Decoding with prost was never timed, so the scanner's gain is unmeasured.
- The drill is cheaper than the servers, but not by as much as it should be: 6.2 cores against their
  11.2 in the first full blip, and 1.5 against 4.4 at 4,000 instances, both on a busy machine.
- I gave each generator 2,500 instances. With a short ramp its timers then ran 135 ms late, because a
  lightly loaded cluster sends every event in its own packet. It is now 500 where cores allow.
- A run whose first fleet came up too late could pass every check if the stragglers got ready while
  evidence was being taken. That is now a failure of its own.
- The first run hung before it started: the progress bar's `suspend` holds a lock that its `elapsed`
  takes too.

## A withdrawal is not an expiry

The first full-size `blip --campaign call` failed three checks: 78,331 leases "ended early". The
record took any deletion of a leased key for its lease's end. But when a waiting Campaign call loses
its connection, the server deletes that one key, as etcd does, and a blip cuts off 39,200 of them. The
check was wrong. With `--campaign call` the record now tells the two apart. The first version excused any
early deletion of a candidate's key, which an independent review found looser than the old check. Now
the candidate must not have won, and must have died or had a Campaign call cut off.

For a while any failed connection excused all of an instance's withdrawals. That hid the very fault
that the check is for: a server that drops a waiter also fails its call, and the instance then moves.
Each call that was cut off now excuses one withdrawal, and none that was seen before the call was sent. A
call that was refused, or told that its key had gone, excuses nothing. There is no upper bound in time,
since a paused node may withdraw a key at any time later.

## Playing Go's client, and slow nodes, links and disks

The drill's one connection for each instance hid the worst case: real Go clients took 21 to 33 s where it reported 6.
`--go-client` adds what made the difference: every endpoint, calls in turn, waiting for the greeting, 5 s deadlines, gRPC's
dial backoff and the client's own session clock. It leaves out the bandwidth pings, which `h2` does not let a caller shape.

Faults on one machine had to work without privileges, and against etcd too.

| Fault | Chosen | Not chosen, and why |
|---|---|---|
| Slow commits, a bad link | A TCP relay in the coordinator. It learns who dialled from the peer URL in the first bytes | `netem` needs root, and this kernel lacks it. So the drill has delay but no loss |
| A tenth of the CPU | SIGSTOP for 90 ms in each 100 | A CPU quota needs a control group |
| An ordinary disk | A control group, or a note in the report that there is none | Nothing outside the kernel slows a page fault's read |

My first version moved a node into its group just after spawning it. That write takes tens of milliseconds, in which the
node read at full speed: a benchmark showed 0.5 s to serve that way, and 1.6 s once the node joined first. Only version 1
of control groups was available to try.

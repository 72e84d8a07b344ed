# Rounds paced by the trip, and commits told to those who wait

> Area: consensus. Status: current. Result: On a slow network a crowd costs the leader a half to a third of the packets; the CPU targets on loopback are not met.

## The problem

On separate machines a put waits in the network's queue, [which follows the packets that a voter sends](a-put-on-separate-machines.md). The leader made
350 to 550 entries a second while a trip took 10 to 35 ms. On loopback, consensus took 2.4 cores at any load, [mostly in wake-ups](commit-path.md).

## The design

| Part | Rule | Why so |
|---|---|---|
| Beat | A third of a commit's time, while 24 batches are in flight. It reaches the followers with the entries | Three rounds in flight add about a sixth of a trip to each wait |
| Company | A round goes at two thirds of a beat if the node sends something anyway, and else at four thirds | Entries then leave as commits come, and carry that news. A follower's check of its reads shares a packet with its acknowledgement |
| Riding | While there is a beat, a leader's reads are confirmed by the next entry's commit | It takes no message, and only a sync longer. Not if syncs double the trip |
| Audience | While small entries are under 4 ms apart, a commit goes at once only to its origins and to readers. A spare gets the entry with it | Each message is a wake-up |
| Urgency | The origin says whether others may wait for a batch: a deletion, a revocation, a change of rules | The prototype had nodes ask to listen, so the first hand-over was late. A batch of 0.5.0 says nothing, and counts as urgent |
| Gathering | A small write or a read does not wake consensus while others already wait for the same round | It would only go back to sleep |

A beat needs format 7, since older followers would wait for it and still forward at their own pace.

## Counts

Five nodes on four cores, with data in memory, of a machine at a load of 60 to 150. **Trust the counts, and not the times.** Delays came from
`scripts/saturation/wire.c`, and the load from a small C client. A start is five puts and two gets. The builds are `12ca2795` and this one, without LTO.
Packets are the leader's, in and out, with TCP's own acknowledgements, which are a quarter. An idle leader has about 1,300.

| Round trip | Load a second | Entries a second | Leader's packets | Messages in the cluster | Put p50, ms |
|---|---|---|---|---|---|
| 2.5 ms | 3,000 puts | 432 → 271 | 8,300 → 4,900 | 7,100 → 4,400 | 31 → 28 |
| | And 600 starts | 539 → 314 | 15,100 → 7,900 | 13,200 → 7,900 | 21 → 23 |
| 6 ms | 3,000 puts | 481 → 299 | 9,700 → 5,200 | 7,700 → 4,800 | 27 → 26 |
| | And 600 starts, medians of eight runs | 525 → 254 | 13,200 → 6,900 | 11,300 → 6,700 | 42 → 35 |
| 20 ms | 3,000 puts | 513 → 135 | 10,600 → 3,100 | 8,600 → 2,900 | 53 → 62 |
| | And 600 starts | 505 → 143 | 11,400 → 4,700 | 10,300 → 5,100 | 89 → 63 |
| | 20 clients that wait for their answers | 242 → 236 | 5,300 → 5,300 | 4,500 → 4,600 | 45 → 44 |
| | One client | 23 → 22 | 1,600 → 1,700 | 1,700 → 1,800 | 44 → 43 |

The messages are segments that carry data. The other rows are single runs, and runs of either build had medians of 100 ms and more when the host starved them.
This network has no queue, so the beat can only cost time here. In calmer runs at 20 ms it cost 4 to 10%.

Loopback has no beat, so these are the audience's gain by itself. Two runs each, before gathering was added.

| Load a second | Packets for each entry | Wake-ups of consensus a second | Its cores |
|---|---|---|---|
| One client | 21 → 16 | | |
| 300 puts and 133 starts | 21 → 14 | 14,100 → 11,300 | 1.20 → 1.00 |
| 3,000 puts | 16 → 11 | 18,600 → 17,700 | 1.44 → 1.42, for 28% more entries |

Gathering and riding were not measured by themselves. With gathering, a get among 200 clients took 164 µs of the servers' CPU against 188, which is within the noise.
A cluster with one node of this build, or four, beside 0.5.0 was as quick as 0.5.0 alone on loopback, within the same noise.

## What failed

- **Counting the batches logged during one trip as the crowd.** A follower's batch is in flight for two trips, so that saw half of them. On separate machines a blip of our
  clients, with puts of 9.7 ms, still made 560 entries a second. A run already says how many batches its origin waits for, and that is never more than it has clients.
- **Turning off `TCP_QUICKACK` before each read.** Bare acknowledgements stayed at a quarter of the packets. It was one line in `peer/socket.rs`.
- **A beat in a mixed cluster** cut the leader's packets by only a fifth, and one run's puts took a fifth longer.

## Not built

| Idea | Because |
|---|---|
| A follower's reads ride on its forward | By count it saves the leader a third of its packets, and makes each read two trips for one |
| Acknowledgements and forwards in one packet | They take different lanes, so that a link which loses large packets still commits |
| Entries 2 ms apart on loopback | It is the only way to 2.5 cores for `steady` and 1.7 for a small blip. Those loads have under 10 batches in flight, as a few waiting clients do, and a prototype slowed 20 of those by 27%. Neither workload was run at full size with this change |
| One answer for a round of writes, without a channel for each call | With 200 clients no function of ours has 0.5% of the samples. The cost is in the kernel's sockets and wake-ups |

# What a Go client sends, and what its start costs

> Area: clients. Status: current. Result: Over etcd's API and with patient views the module sends 2.9 packets a second, not the 2 aimed at. Its start costs as much CPU as before.

## Packets

The module sent 9.2 packets a second, both ways, against 8.1 for etcd's client. It sends no pings, and its windows are too large to need updates.
600 instances ran on one node, and `ss` counted each connection's segments for 15 s. These are single runs on an overloaded machine.

| Packets a second | Data out | Data in | Bare acknowledgements | All |
|---|---|---|---|---|
| Prompt views, with all the changes below | 0.76 | 4.12 | 3.86 | 8.7 |
| Patient views, but for the global key | 1.43 | 1.57 | 2.04 | 5.0 |
| And both streams confirm at the same moments | 1.23 | 1.31 | 1.67 | 4.2 |
| **Instead, both confirm with a renewal, and writes are gathered for 1 ms** | 0.76 | 1.18 | 0.98 | **2.9** |

The middle rows have 0.5 more than the last because their node was too starved to answer before it acknowledged.

Events are most of it: eleven popular config keys bring three a second, and each is acknowledged. So only patience helps much.
What is left is 1.5 for a renewal every 2 s, 0.4 for the global key, and 1 for a confirmation's read and notice.

Renewing after a third of the TTL would save 0.4, but a holder would then outlast a shorter outage. Taking a renewal's answer for the read
is not sound on etcd. One stream that carries both would be.

## Pipelined watches

The dial options confirm a watch early if it names its first revision. Beyond the prototype's rule about fragments, three traps needed handling:

- A notice for the whole stream may have been written before the node had the watch. etcd's client would resume after it, and skip events. Such notices are dropped, and a stream that asks for progress is no longer pipelined.
- A proxy may choose its own ids. That is treated as a refusal is: the stream fails, and the client asks again in turn.
- An early confirmation must not overtake an ordinary one, since the client matches them by order.

## CPU

A start took 3.2 ms before and 3.4 to 3.5 ms after, side by side. The profile is flat: 23% allocation, 15% decoding, 10% system calls and 8% growing
stacks. gRPC and protobuf own nearly all of it, so I changed nothing. Halving it needs fewer calls and messages.

## Resuming a view

After a compaction the module also fetches each view's newest value, and compares it. That tells a rebuilt etcd from the former one even if
their keys and revisions agree, as it does when a watch resumes.
